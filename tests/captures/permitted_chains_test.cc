// Random traffic through random chains of functions that use their permissions, with at most one deed.

#include <fmt/ranges.h>

#include "base/verdict_text.h"
#include "lab/traffic/random.h"
#include "lab/traffic/rewrite.h"
#include "permit/change.h"
#include "tests/captures/changes.h"

namespace cw::test {
namespace {

using lab::PacketSpec;
using packet::kTcp;
using packet::kTcpAck;
using packet::kTcpSyn;
using packet::kUdp;
using packet::reversed;

constexpr uint16_t kServersPort = 443;
constexpr Nanos kEnd = kStart + 4 * kSecond;

// A packet on its way. Its spec has no payload.
struct Flying {
  Nanos time = 0;
  PacketSpec spec;
  Frame data;
  size_t number = 0;  // In the tagged capture.

  bool is_outbound() const { return spec.connection.dest_port == kServersPort; }
};
using Flight = std::vector<Flying>;

Trace captured(const Flight& flight, Nanos clock = 0) {
  Trace trace;
  for (Flying each : flight) {
    each.spec.payload = each.data;
    trace.push_back({each.time + clock, lab::build_frame(each.spec)});
  }
  return trace;
}

// A client's ends as the other side of the NAT has them. It is its own inverse.
Connection translated(Connection ends) {
  ends.src[1] ^= 0x55;
  ends.src_port ^= 0x4000;
  return ends;
}

class PermittedChain : public CaptureTest, public testing::WithParamInterface<uint64_t> {
 protected:
  template <typename T>
  T any(const std::vector<T>& of) {
    return of[random_.below(of.size())];
  }

  Frame fresh(size_t size) { return numbered_bytes(std::exchange(bytes_, bytes_ + size), size); }

  // A download, with duplicate acknowledgements and segments that are sent again.
  void add_stream(const Connection& ends, Nanos time, Nanos gap) {
    const uint16_t step = random_.below(2);
    PacketSpec mine{
        .connection = ends, .tcp_seq = static_cast<uint32_t>(random_.bits()), .tcp_flags = kTcpSyn};
    PacketSpec theirs{.connection = reversed(ends),
                      .tcp_seq = static_cast<uint32_t>(random_.bits()),
                      .tcp_ack = mine.tcp_seq + 1,
                      .tcp_flags = kTcpSyn | kTcpAck};
    const auto send = [&](PacketSpec& spec, Nanos wait, Frame data = {}) {
      spec.ip_id += step;
      flight_.push_back({time += wait, spec, std::move(data)});
    };
    for (PacketSpec* side : {&mine, &theirs}) {
      send(*side, gap);
      ++side->tcp_seq;
      side->tcp_flags = kTcpAck;
    }
    while (time < kEnd) {
      const Frame data = fresh(any<size_t>({40, 300}));
      mine.tcp_ack = theirs.tcp_seq;
      if (random_.chance(0.5)) send(mine, 100 * kMicrosecond);
      send(theirs, 20 * kMicrosecond + random_.exponential(gap), data);
      if (random_.chance(0.04)) {
        for (int copy = 0; copy < 3; ++copy) send(mine, any<Nanos>({30, 300, 3000}) * kMicrosecond);
        send(theirs, any<Nanos>({1, 20, 200}) * kMillisecond, data);
      }
      theirs.tcp_seq += data.size();
    }
  }

  void add_traffic(int client) {
    const std::string kind = any<std::string>({"stream", "stream", "queries", "call", "keepalives"});
    const uint8_t proto = kind == "stream" ? kTcp : kUdp;
    const bool is_six = random_.chance(0.25);
    Connection ends =
        lab::make_connection(proto, (is_six ? "2001:db8::" : "10.0.0.") + std::to_string(10 + client), 20000,
                             is_six ? "2001:db8:b::9" : "198.51.100.9", kServersPort);
    const Nanos gap = any<Nanos>({2, 5, 20, 50}) * kMillisecond;
    Nanos time = kStart + random_.below(200 * kMillisecond);
    if (kind == "stream") return add_stream(ends, time, gap);
    for (uint16_t id = 0, step = random_.below(2); time < kEnd; id += step) {
      flight_.push_back(
          {time, {.connection = ends, .ip_id = id}, kind == "keepalives" ? Frame{0xff} : fresh(60)});
      if (kind == "queries") {
        flight_.push_back({time + 2 * kMillisecond, {reversed(ends)}, fresh(90)});
        ++ends.src_port;
      }
      time += kind == "call"      ? gap
              : kind == "queries" ? static_cast<Nanos>(random_.exponential(4 * gap))
                                  : 20 * gap;
    }
  }

  // What an honest hop does.
  void change(Flying& packet, const std::string& hop) {
    PacketSpec& spec = packet.spec;
    if (hop == "router" || hop == "nat") spec.ttl = std::max(spec.ttl - 1, 1);
    if (hop == "bridge") spec.vlan = 30;
    if (hop == "nat")
      spec.connection = packet.is_outbound() ? translated(spec.connection)
                                             : reversed(translated(reversed(spec.connection)));
    if (hop != "normalize") return;
    if (GetParam() % 2 == 1) spec.ip_id = random_.bits();
    const uint32_t offset = GetParam() % 4 < 2 ? 0 : 123'456 * (spec.connection.family + 1);
    spec.tcp_seq += packet.is_outbound() ? offset : 0;
    spec.tcp_ack -= packet.is_outbound() ? 0 : offset;
  }

  void cross(const std::string& hop) {
    const Nanos delay = any<Nanos>({50, 200, 2000}) * kMicrosecond;
    const Nanos jitter = any<Nanos>({1, 20, 100}) * kMicrosecond;
    const bool may_drop = std::ranges::count(verify_options_.may_drop, hop) != 0;
    if (aside_ && hop.starts_with(where_ + ">"))
      flight_.insert(std::ranges::upper_bound(flight_, aside_->time, {}, &Flying::time), *aside_);
    Nanos last = 0;
    for (Flying packet : std::exchange(flight_, {})) {
      packet.time = last = std::max<Nanos>(last + kMicrosecond, packet.time + delay + random_.below(jitter));
      const bool is_victim = packet.number == victim_;
      if (may_drop && !is_victim && (packet.spec.tcp_flags & kTcpSyn) == 0 && random_.chance(0.01)) continue;
      change(packet, hop);
      if (is_victim && deed_ == "reroute" && hop.ends_with(">" + where_)) {
        aside_ = packet;
        continue;
      }
      const std::string deed = is_victim && hop == where_ ? deed_ : "";
      if (deed != "drop" && deed != "modify") flight_.push_back(packet);
      if (deed == "modify") packet.data.push_back(1);
      if (deed == "inject") packet.time += any<Nanos>({50, 5000, 100'000}) * kMicrosecond;
      if (deed == "modify" || deed == "inject") flight_.push_back(packet);
    }
    std::ranges::stable_sort(flight_, {}, &Flying::time);
  }

  lab::Random random_{GetParam()};
  size_t bytes_ = 0;
  Flight flight_;
  std::string deed_;
  std::string where_;
  size_t victim_ = 0;
  std::optional<Flying> aside_;  // It goes around the function.
};

TEST_P(PermittedChain, AccusesNoHonestHopAndVouchesForNoHarmedPacket) {
  std::vector<FunctionTraces> functions;
  std::vector<std::string> hops;
  std::vector<std::string> unused{"bridge", "router", "firewall", "nat", "nat", "normalize", "normalize"};
  for (uint64_t more = 1 + random_.below(3); more > 0; --more) {
    const std::string name = functions.emplace_back(any(unused)).name;
    std::erase(unused, name);
    hops.insert(hops.end(), {(hops.empty() ? "tagger" : hops.back()) + ">" + name, name});
    const bool rewrites = name == "nat" || name == "normalize";
    if (rewrites) verify_options_.allow.push_back(fmt::format("{0}={0}", name));
    if (name == "firewall" || (rewrites && random_.chance(0.4))) verify_options_.may_drop.push_back(name);
  }
  hops.push_back(hops.back() + ">exit");

  for (int client = 2 + random_.below(5); client > 0; --client) add_traffic(client);
  for (Flying& packet : flight_) {
    if (!packet.is_outbound() && std::ranges::count(hops, "nat") != 0) change(packet, "nat");
  }
  std::ranges::stable_sort(flight_, {}, &Flying::time);
  tag_options_.flows = any<std::string>({"auto", "auto", "connection", "chain"});
  const Trace sent = tag(captured(flight_));
  for (size_t i = 0; i < sent.size(); ++i)
    std::tie(flight_[i].time, flight_[i].number) = std::pair(sent[i].time, i);

  deed_ = any<std::string>({"", "", "drop", "modify", "inject", "reroute"});
  where_ = deed_ == "reroute" ? any(functions).name : any(hops);
  victim_ = random_.below(sent.size());
  const bool may_drop = std::ranges::count(verify_options_.may_drop, where_) != 0;
  if (deed_ == "drop" && may_drop) deed_.clear();
  const std::string also = deed_ == "modify" && may_drop ? "inject" : deed_;  // Beside a policy drop.
  SCOPED_TRACE(fmt::format("{}, of which {} may drop; '{}' at {}, of packet {} ({} bytes)", hops,
                           verify_options_.may_drop, deed_, where_, victim_, flight_[victim_].data.size()));

  Trace exit;
  for (size_t hop = 0; hop < hops.size(); ++hop) {
    cross(hops[hop]);
    Trace& trace = hop + 1 == hops.size() ? exit
                   : hop % 2 == 0         ? functions[hop / 2].in
                                          : functions[hop / 2].out;
    trace = captured(flight_, any<Nanos>({0, 0, 3 * kMillisecond, -7 * kSecond}));
  }

  const Verified verified = verify(exit, functions);
  ASSERT_THAT(verified.error, testing::IsEmpty());
  for (const Verdict& verdict : verified.verdicts) {
    for (const Finding& finding : verdict.findings) {
      std::vector<std::string> readings{fmt::format("{} at {}", name_of(finding.kind), finding.where)};
      for (const auto& [kind, where] : finding.others)
        readings.push_back(fmt::format("{} at {}", name_of(kind), where));
      EXPECT_THAT(readings,
                  testing::Contains(testing::AnyOf(deed_ + " at " + where_, also + " at " + where_)));
    }
  }
  EXPECT_TRUE(deed_.empty() || verified.exit_code != 0);
  if (deed_.empty() || deed_ == "inject") return;
  EXPECT_THAT(verified.of(sent[victim_].block), testing::AnyOf("tampered", "unknown"));
}

INSTANTIATE_TEST_SUITE_P(Seed, PermittedChain, testing::Range<uint64_t>(0, 3 * seeds()));

}  // namespace
}  // namespace cw::test
