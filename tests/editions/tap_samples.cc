#include "base/rehearsal.h"
#include "lab/traffic/packet_builder.h"
#include "packet/vxlan.h"
#include "tap/tap.h"
#include "tests/editions/samples.h"

namespace cw::golden {
namespace {

using tap::Role;
using tap::Side;

constexpr Nanos kTapsBegin = 100 * kSecond;
constexpr Nanos kBetweenFrames = 2 * kMillisecond;
constexpr uint32_t kFramesInAPull = 200;

// One of each kind that taps treat apart, in turn.
lab::Frame sample_frame(uint32_t serial) {
  const std::vector<uint8_t> payload(20 + serial * 37 % 1300, static_cast<uint8_t>(serial));
  const auto spec = [&](uint8_t proto, bool six) {
    return lab::PacketSpec{.connection = lab::make_connection(proto, six ? "2001:db8::1" : "192.0.2.7", 1000,
                                                              six ? "2001:db8::2" : "198.51.100.9", 80),
                           .payload = payload,
                           .traffic_class = static_cast<uint8_t>(serial % 3 * 4),
                           .ip_id = static_cast<uint16_t>(serial),
                           .vlan = static_cast<uint16_t>(serial % 7 == 0 ? 12 : 0),
                           .tcp_seq = serial * 1500};
  };
  lab::Frame udp = lab::build_frame(spec(packet::kUdp, false));
  switch (serial % 12) {
    case 0:
    case 1:
      return lab::build_frame(spec(packet::kTcp, serial % 2 == 1));
    case 2:
      return lab::build_frame(spec(packet::kUdp, true));
    case 3:
      return lab::build_frame(spec(packet::kIcmp, false));
    case 4:
      return lab::build_fragments(spec(packet::kUdp, serial % 5 == 0), 16).at(serial / 12 % 2);
    case 5:
      return lab::wrap(udp, serial % 5 == 0 ? lab::Wrapping::kVxlan : lab::Wrapping::kGeneve);
    case 6:  // A trailer.
      udp.insert(udp.end(), {1, 2, 3});
      return udp;
    case 7:  // A bad checksum.
      udp.back() ^= 1;
      return udp;
    case 8:  // ARP, or LLDP.
      udp.resize(60);
      std::ranges::copy(serial % 5 == 0 ? std::string_view("\x08\x06") : "\x88\xcc", udp.begin() + 12);
      std::ranges::copy(std::string_view("\x01\x80\xc2\x00\x00\x0e", 6), udp.begin());
      return udp;
    default:
      return udp;
  }
}

pb::Chain sample_chain(Edition edition, bool in_kernel) {
  pb::Chain chain;
  chain.set_id(1);
  chain.set_vni(1);
  chain.set_version(1);
  chain.set_key(std::string(Key::kSize, 'k'));
  chain.set_edition(edition_to_state(edition));
  chain.set_max_delay_us(3000);
  chain.set_mac_bits(32);
  pb::Function& function = *chain.add_functions();
  function.set_may_drop(true);
  function.set_address("function:1");
  for (pb::Tap* tap : {chain.mutable_tagger(), function.mutable_witness(), chain.mutable_exit()}) {
    tap->set_node("tap");
    if (in_kernel) tap->add_points("a:rx");
  }
  if (in_kernel) function.mutable_witness()->add_return_points("b:rx");
  if (in_kernel) function.add_allow("nat");
  return chain;
}

// One tap, which every frame passes on each of its sides, but for a few that the function blocks.
class SampledTap final : tap::Outlet {
 public:
  SampledTap(Role role, Edition edition, bool in_kernel)
      : role_(role), edition_(edition), in_kernel_(in_kernel), tap_(tap::Tap::make({role, "tap", 5}, *this)) {
    std::ignore = tap_->set_chain(sample_chain(edition, in_kernel), now_);
  }

  std::string sample(std::string_view name) {
    std::string text;
    tap::Pull pull{.session = 1, .subscribe = {{.key = {1}}}};
    if (role_ == Role::kWitness) pull.subscribe.push_back({.key = {1, 0, Side::kOut}});
    for (uint32_t serial = 0; pull.sequence < 6; ++pull.sequence) {
      for (uint32_t left = kFramesInAPull; left > 0; --left) pass(serial++);
      const tap::PullAnswer answer = *tap_->pull(pull, now_, now_ - kMicrosecond);
      text += line_of(fmt::format("{} answer", name), rehearsal::in_edition(edition_, tap::encode(answer)));
      pull.subscribe.clear();
      pull.questions.clear();
      for (const tap::News& news : answer.news) {
        if (news.start) pull.questions.push_back({news.key, news.start->log, news.start->run});
      }
    }
    text += line_of(fmt::format("{} departures", name), departures_);
    if (!in_kernel_) return text;
    // A snapshot has its types' padding, so only its size and the hash of its layout, at its end, are fixed.
    const std::string handover = tap_->save_logs({1}, now_);
    Reader in(handover);
    in.varint();
    const std::string_view memory = in.text();
    text += line_of(fmt::format("{} memory of {} bytes", name, memory.size()),
                    memory.substr(memory.size() - std::min(memory.size(), sizeof(uint64_t))));
    return text + line_of(fmt::format("{} logs", name), in.take(in.left()));
  }

 private:
  Route route(Side /*side*/, const std::string& /*address*/) override { return 0; }
  void send(Route /*route*/, uint64_t /*order*/, Bytes /*datagram*/) override {
    departures_ += std::to_string(now_);
  }

  void pass(uint32_t serial) {
    const Nanos due = kTapsBegin + (serial + 1) * kBetweenFrames + serial * 7919 % 1000 * kMicrosecond;
    while (!in_kernel_ && tap_->next_deadline() < due) {
      now_ = std::max(now_ + kMicrosecond, tap_->next_deadline());
      tap_->handle(Side::kIn, {}, now_);
    }
    now_ = std::max(now_, due);
    std::vector<uint8_t> datagram{8, 0, 0, 0, 0, 0, 1, 0};
    std::ranges::copy(sample_frame(serial), std::back_inserter(datagram));
    const tap::Arrival arrival{datagram, now_};
    for (const Side side : {Side::kIn, Side::kOut}) {
      if (side == Side::kOut && (role_ != Role::kWitness || serial % 97 == 9)) continue;
      in_kernel_ ? tap_->watch(side, {&arrival, 1}, now_) : tap_->handle(side, {&arrival, 1}, now_);
    }
    if (in_kernel_) tap_->watched_through(now_, now_);
  }

  Role role_;
  Edition edition_;
  bool in_kernel_;
  Nanos now_ = kTapsBegin;
  std::string departures_;
  std::unique_ptr<tap::Tap> tap_;
};

}  // namespace

std::string sample_taps(Edition edition) {
  std::string text;
  for (const bool in_kernel : {false, true}) {
    for (const auto& [role, name] :
         {std::pair(Role::kTagger, "tagger"), {Role::kWitness, "witness"}, {Role::kExit, "exit"}})
      text += SampledTap(role, edition, in_kernel)
                  .sample(fmt::format("{} {}", in_kernel ? "kernel" : "inline", name));
  }
  return text;
}

std::string sample_pulls(Edition edition) {
  const tap::LogKey key{3, 1, Side::kOut};
  const tap::Placing placing{21, 22 * kSecond, 23, 24, 25};
  tap::Pull pull{.session = 1,
                 .sequence = 2,
                 .unsubscribe = {key},
                 .subscribe = {{key, 4, 5, 6, tap::Tallying{1, 7}}},
                 .release = {{key, 8, 9}},
                 .questions = {{key, 10, 11, 12}, {key, 13, 14, 0, true}},
                 .reports = {{15, {.round = 16, .mostly_blocked = true}}},
                 .only = {3, 17},
                 .placing = placing,
                 .limits = {{26, {27, 28}, 29}},
                 .wait = 30 * kMillisecond};
  tap::PullAnswer answer{.boot = 1,
                         .now = 9 * kSecond,
                         .through = 8 * kSecond,
                         .wall_offset = 2,
                         .woke = 3,
                         .machine = 4,
                         .more = true,
                         .news = {{.key = key,
                                   .start = tap::LogStart{5, 6, 7, 8, 9, true, placing, 10, true},
                                   .through = 11,
                                   .longest_datagram = 1400}},
                         .evidence = {{pull.questions[0], {}, {12, 13}}}};
  using Lapse = tap::Lapse::Kind;
  for (const Lapse kind : {Lapse::kOverflow, Lapse::kSendFailed, Lapse::kStall, Lapse::kUnlogged,
                           Lapse::kUnwatched, Lapse::kRemoved, Lapse::kUnchecked, Lapse::kMisaddressed})
    answer.lapses.push_back({kind, Side::kOut, 14, 15, 16, 17});
  if (edition >= tap::kSheddingEdition) {
    const ShedShare share{1, {0x0200'0003}};
    pull.orders = {{4, share, 5, 6}};
    answer.lapses.push_back({Lapse::kShed, Side::kIn, 14, 15, 16, 17, {}, share, 18, 19});
  }
  return line_of("pull", rehearsal::in_edition(edition, tap::encode(pull))) +
         line_of("answer", rehearsal::in_edition(edition, tap::encode(answer)));
}

}  // namespace cw::golden
