// The story of `bench cloud` in simulated time, with real taps' logs, a real verifier and the bench's
// checker. Guests stop and migrate as often, and may do so again sooner.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/stages.h"
#include "lab/cloud/audit.h"
#include "lab/rig/sim_chain.h"
#include "lab/rig/sim_tap.h"
#include "lab/sim/world.h"
#include "lab/traffic/packet_builder.h"
#include "packet/bytes.h"
#include "packet/vxlan.h"
#include "tap/tagger_settings.h"

namespace cw::cloud::simulated_test {
namespace {

using Datagram = std::vector<uint8_t>;
using tap::Role;
using tap::Side;

constexpr ChainId kChain = 1;
constexpr size_t kSerialAt = packet::kVxlanSize + 42;
constexpr const char* kEdge = "edge";

class SimulatedCloud {
 public:
  SimulatedCloud(uint64_t seed, double tampering) : world_(seed), random_(seed), tampering_(tampering) {
    pb::Chain settings = tap::default_chain(kChain, Key{}.derive(std::to_string(seed)));
    settings.set_vni(kChain);
    settings.set_exit_switched(true);
    describe(*settings.mutable_tagger(), "tagger", kEdge, {"uplink:rx back"});
    describe(*settings.mutable_exit(), "exit", kEdge, {"uplink:tx"});
    for (const char* server : {"a", "b"}) {
      describe(*settings.add_more_taggers(), "tagger", server, {"vm:rx"});
      describe(*settings.add_more_exits(), "exit", server, {"vm:tx back"});
    }
    pb::Function& firewall = *settings.add_functions();
    firewall.set_name("fw");
    firewall.set_switched(true);
    describe(*firewall.mutable_witness(), "witness", "", {"fw-a:tx", "fw-b:tx back"});
    for (const char* point : {"fw-b:rx", "fw-a:rx back"})
      firewall.mutable_witness()->add_return_points(point);

    ledger_.now = [this] { return now(); };
    sim::Process& verifier = world_.add_stopped("verifier:1", [this](sim::Process& process) {
      auto program = std::make_shared<lab::SimVerifier>(process, ledger_);
      program->assign(record_);
      return program;
    });
    wall_offset_ = verifier.wall() - world_.now();
    settings.set_added_at(now());
    lab::record_change(record_, settings, now());
    start_tap(settings, Role::kWitness, "witness-");
    for (const std::string server : {kEdge, "a", "b"}) {
      start_tap(settings, Role::kTagger, "tagger-" + server);
      start_tap(settings, Role::kExit, "exit-" + server);
    }
    verifier.start();
    world_.run_for(4 * kSecond);
  }

  Audit live(Nanos length) {
    end_ = now() + length;
    for (uint32_t number = 0; number < guests_.size(); ++number) {
      guests_[number].mean_gap = static_cast<Nanos>(kSecond / (50 * std::pow(10, random_.uniform())));
      start(number);
      for (const bool inbound : {false, true}) keep_sending(number, inbound);
    }
    world_.run_for(length + 10 * kSecond);
    std::vector<lab::Heard> list;
    for (const Verdict& verdict : ledger_.chains.at(kChain).verdicts)
      list.push_back({.read = verdict.last_time, .verdict = verdict, .sequence = list.size()});
    return audit(truth_, list, {});
  }

 private:
  struct Guest {
    std::vector<std::string> servers;  // To which the switch delivers. It sends by the first.
    Nanos mean_gap = 0;
    std::array<Nanos, 2> until{};  // It sends, and its peer does.
  };

  struct Packet {
    uint32_t guest = 0;
    bool inbound = false;
    Connection connection;
    Nanos sent = 0;
    std::optional<Harm> planned;
    std::optional<Harm> done;
  };

  static void describe(pb::Tap& tap, const std::string& role, const std::string& server,
                       const std::vector<std::string>& points) {
    tap.set_node(role + "-" + server);
    tap.set_rpc_address(tap.node() + ":1");
    tap.set_name(server);
    tap.set_instance(server == "a" ? 1 : server == "b" ? 2 : 0);
    tap.mutable_points()->Add(points.begin(), points.end());
  }

  // A tagger runs inline, since its holds must reach the packets. A stand-in keeps its points in the
  // settings.
  void start_tap(pb::Chain settings, Role role, const std::string& node) {
    for (pb::Tap* tagger : mutable_taps_at(settings, 0)) {
      if (tagger->node() == node)
        tagger->mutable_points()->Swap(settings.add_more_taggers()->mutable_points());
    }
    const auto send = [this](const lab::SimTap::Sent& sent) {
      later([this, datagram = Datagram(sent.datagram.begin(), sent.datagram.end())] {
        cross(Place::kFirstLink, datagram);
      });
    };
    taps_[node] = &world_.add(node + ":1", [=](sim::Process& process) {
      auto program = std::make_shared<lab::SimTap>(process, role, node, send);
      program->set_chain(settings);
      return program;
    });
  }

  Nanos now() const { return world_.now() + wall_offset_; }
  void later(std::function<void()> task) { world_.after(50 * kMicrosecond, std::move(task)); }
  Nanos pause(double least, double most) {
    return static_cast<Nanos>(random_.between(least, most) * kSecond);
  }

  void start(uint32_t number) {
    guests_[number].servers = {random_.chance(0.5) ? "a" : "b"};
    guests_[number].until = {end_, end_};
    change_soon(number);
  }

  // With the waits of lab/cloud/orchestrator.cc.
  void change_soon(uint32_t number) {
    world_.after(pause(0.6, 6), [this, number, &guest = guests_[number]] {
      if (now() > end_) return;
      if (random_.chance(0.5)) {
        guest.until = {kLongAgo, now() + 300 * kMillisecond};
        world_.after(50 * kMillisecond, [&guest] { guest.servers.clear(); });
        return world_.after(pause(0.7, 5), [this, number] { start(number); });
      }
      guest.servers.emplace_back(guest.servers[0] == "a" ? "b" : "a");
      world_.after(150 * kMillisecond, [&guest] { std::ranges::reverse(guest.servers); });
      world_.after(200 * kMillisecond, [&guest] { guest.servers.pop_back(); });
      change_soon(number);
    });
  }

  void keep_sending(uint32_t number, bool inbound) {
    world_.after(static_cast<Nanos>(random_.exponential(guests_[number].mean_gap)), [=, this] {
      if (now() < guests_[number].until.at(inbound ? 1 : 0)) originate(number, inbound);
      if (now() < end_) keep_sending(number, inbound);
    });
  }

  void originate(uint32_t number, bool inbound) {
    Packet packet{number, inbound,
                  lab::make_connection(packet::kUdp, fmt::format("10.0.0.{}", number + 1),
                                       20'000 + random_.below(3), "198.51.100.9", 443),
                  now()};
    if (inbound) {
      std::swap(packet.connection.src, packet.connection.dest);
      std::swap(packet.connection.src_port, packet.connection.dest_port);
    }
    if (random_.chance(tampering_)) {
      const auto kind = static_cast<Kind>(random_.below(4));
      const auto place = kind == Kind::kReroute ? Place::kFunction : static_cast<Place>(random_.below(3));
      packet.planned = {Harm::Cause::kDeed, kind, place, packet.connection, now()};
    }
    truth_.sent.push_back(now());
    sim::Process& tagger = *taps_.at("tagger-" + (inbound ? kEdge : guests_[number].servers.front()));
    const Datagram datagram = make_datagram(packet);
    const tap::Arrival arrival{.datagram = datagram, .time = tagger.now(), .back = inbound};
    tagger.program<lab::SimTap>()->handle(Side::kIn, {&arrival, 1});
  }

  Datagram make_datagram(const Packet& packet) {
    std::vector<uint8_t> payload(20);
    packet::store<uint32_t>(payload.data(), packets_.size());
    packets_.push_back(packet);
    Datagram datagram(packet::kVxlanSize);
    packet::write_vxlan(datagram.data(), kChain);
    std::ranges::copy(lab::build_frame({.connection = packet.connection, .payload = payload}),
                      std::back_inserter(datagram));
    return datagram;
  }

  Packet& packet_of(const Datagram& datagram) {
    return packets_.at(packet::load<uint32_t>(&datagram[kSerialAt]));
  }

  void cross(Place place, Datagram datagram) {  // NOLINT(misc-no-recursion)
    Packet& packet = packet_of(datagram);
    const std::optional<Harm> deed = packet.planned;
    const bool is_reroute = deed && deed->kind == Kind::kReroute;
    const bool has_receiver = !packet.inbound || !guests_[packet.guest].servers.empty();
    if (!deed || place != (is_reroute ? Place::kFirstLink : deed->place) ||
        ((is_reroute || place == Place::kLastLink) && !has_receiver))
      return pass_on(place, datagram);
    truth_.harms.push_back(*deed);
    packet.planned.reset();
    if (deed->kind == Kind::kDrop) return;
    if (deed->kind == Kind::kInject) {
      Packet forged = packet;
      forged.done = deed;
      pass_on(place, datagram);
      return pass_on(place, make_datagram(forged));
    }
    packet.done = deed;
    if (!is_reroute) {
      datagram.back() ^= 1;
      lab::fix_checksums(std::span(datagram).subspan(packet::kVxlanSize));
    }
    pass_on(is_reroute ? Place::kLastLink : place, datagram);
  }

  void pass_on(Place place, const Datagram& datagram) {  // NOLINT(misc-no-recursion)
    const Packet& packet = packet_of(datagram);
    if (place != Place::kLastLink) {
      watch("witness-", place == Place::kFirstLink ? Side::kIn : Side::kOut, datagram);
      return later(
          [=, this] { cross(place == Place::kFirstLink ? Place::kFunction : Place::kLastLink, datagram); });
    }
    const std::vector<std::string> servers =
        packet.inbound ? guests_[packet.guest].servers : std::vector<std::string>{kEdge};
    for (const std::string& server : servers) watch("exit-" + server, Side::kIn, datagram);
    const auto note = [&](Kind kind, Place where) {
      truth_.harms.push_back({packet.done ? Harm::Cause::kSequel : Harm::Cause::kLife, kind, where,
                              packet.connection, packet.sent});
    };
    if (servers.empty()) note(Kind::kDrop, place);
    if (servers.size() < 2) return;
    note(Kind::kInject, place);
    if (packet.done && (packet.done->kind != Kind::kInject || packet.done->place != place))
      note(packet.done->kind, packet.done->place);
  }

  void watch(const std::string& node, Side side, const Datagram& datagram) {
    sim::Process& process = *taps_.at(node);
    const tap::Arrival arrival{
        .datagram = datagram, .time = process.now(), .back = packet_of(datagram).inbound};
    process.program<lab::SimTap>()->tap().watch(side, {&arrival, 1}, process.now());
  }

  lab::MemoryLedger ledger_;
  pb::ChainRecord record_;
  sim::World world_;
  lab::Random random_;
  double tampering_;
  std::map<std::string, sim::Process*> taps_;
  std::array<Guest, 8> guests_;
  std::deque<Packet> packets_;  // By the serial in their payloads.
  Truth truth_;
  Nanos wall_offset_ = 0;
  Nanos end_ = 0;
};

class SimulatedClouds : public testing::TestWithParam<std::pair<uint64_t, double>> {};

TEST_P(SimulatedClouds, N6700_EveryHarmIsToldAndNothingElse) {
  spdlog::set_level(spdlog::level::err);
  const auto [seed, tampering] = GetParam();
  const Audit found = SimulatedCloud(seed, tampering).live(60 * kSecond);
  EXPECT_THAT(found.wrong, testing::IsEmpty());
  EXPECT_THAT(found.untold, testing::IsEmpty());
  EXPECT_GT(found.deeds, 100);
}

// The checker has raised a false alarm of another kind at each.
INSTANTIATE_TEST_SUITE_P(Seeds, SimulatedClouds,
                         testing::Values(std::pair{220, 0.002}, std::pair{1116, 0.005},
                                         std::pair{1156, 0.005}));

}  // namespace
}  // namespace cw::cloud::simulated_test
