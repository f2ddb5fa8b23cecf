#include "tapd/tap_pump.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>
#include <thread>

#include "lab/traffic/packet_builder.h"
#include "packet/checksum.h"
#include "packet/vxlan.h"

namespace cw::node {
namespace {

using tap::Lapse;
using Packet = std::vector<uint8_t>;

constexpr uint32_t kVni = 77;

io::UdpSocket open_socket() { return std::move(*io::UdpSocket::open("127.0.0.1:0")); }

// Packets with the same `host` belong to one connection.
Packet make_packet(uint16_t number, size_t size = 20, int host = 1, uint32_t vni = kVni) {
  const Packet payload(size);
  const Connection connection =
      lab::make_connection(17, fmt::format("192.0.2.{}", host), 9, "192.0.2.250", 53);
  Packet packet = lab::build_frame({.connection = connection, .payload = payload, .ip_id = number});
  packet.insert(packet.begin(), packet::kVxlanSize, 0);
  packet::write_vxlan(packet.data(), vni);
  return packet;
}

std::map<Connection, std::vector<Packet>> by_connection(const std::vector<Packet>& packets) {
  std::map<Connection, std::vector<Packet>> sorted;
  for (const Packet& one : packets)
    sorted[packet::parse(Bytes(one).subspan(packet::kVxlanSize)).connection].push_back(one);
  return sorted;
}

class DropsOddSizes : public LinkedFunction {
 public:
  std::function<void()> on_turn;

 private:
  Nanos process(std::span<const Bytes> entered, Nanos /*now*/, std::vector<Bytes>& leaving) override {
    std::ranges::copy_if(entered, std::back_inserter(leaving),
                         [](Bytes bytes) { return bytes.size() % 2 == 0; });
    if (on_turn) on_turn();
    return 0;
  }
};

// One tap between two of the test's own sockets. The test turns the pump, so it decides when the tap stalls.
class TapPumpTest : public ::testing::Test {
 protected:
  // The kernel begins to stamp arrivals a while after the host's first socket has asked for it.
  void SetUp() override {
    for (const Nanos limit = io::monotonic_now() + 20 * kSecond;;) {
      const Nanos before = io::monotonic_now();
      ASSERT_LT(before, limit);
      sender.add(next.local(), Packet(1));
      sender.flush();
      std::span<io::Datagram> got;
      while (got.empty()) got = next.receive();
      if (got[0].time > before) return;
    }
  }

  void start(tap::Role role, io::UdpSocket socket = open_socket()) {
    std::vector<io::UdpSocket> sockets;
    sockets.push_back(std::move(socket));
    tap_address = sockets[0].local();
    pump.emplace(tap::TapOptions{role, "tap", 1}, std::move(sockets), &function);
    pump->set_endpoint("next", next.local());

    chain.set_id(1);
    chain.set_vni(kVni);
    chain.set_version(1);
    chain.set_key(std::string(Key::kSize, 'k'));
    chain.set_max_delay_us(3000);
    chain.set_mac_bits(32);
    chain.set_egress_address("next");
    chain.mutable_tagger()->set_node("tap");
    chain.mutable_exit()->set_node("tap");
    chain.mutable_exit()->set_packet_address("next");
    if (role == tap::Role::kWitness) {
      chain.add_functions()->mutable_witness()->set_node("tap");
      chain.mutable_functions(0)->set_may_drop(true);
    }
    ASSERT_TRUE(pump->set_chain(chain));
    pull({.subscribe = {{.key = {1}}}});
  }

  void send(const std::vector<Packet>& packets) {
    for (const Packet& packet : packets) sender.add(tap_address, packet);
    sender.flush();
  }

  // Turns the pump until the next hop has had `count` packets in all.
  void deliver(size_t count) {
    for (const Nanos limit = io::monotonic_now() + 20 * kSecond; delivered.size() < count;) {
      ASSERT_LT(io::monotonic_now(), limit);
      pump->turn();
      for (const io::Datagram& got : next.receive())
        delivered.emplace_back(got.bytes.begin(), got.bytes.end());
    }
  }

  tap::PullAnswer pull(tap::Pull request = {}) {
    request.sequence = sequence++;
    tap::PullAnswer answer = *pump->pull(request);
    for (const tap::News& news : answer.news) {
      if (news.start) log = news.start->log;
      runs.insert(runs.end(), news.runs.begin(), news.runs.end());
    }
    for (const Lapse& lapse : answer.lapses) lapses[lapse.kind].push_back(lapse);
    return answer;
  }

  // Pulls until the log is complete up to the time of the call.
  void catch_up() {
    const Nanos now = io::monotonic_now();
    for (bool behind = true; behind;) {
      const tap::PullAnswer answer = pull();
      behind = answer.through < now || (!answer.news.empty() && answer.news[0].through);
    }
  }

  std::vector<Digest> logged() {
    catch_up();
    std::vector<Digest> digests;
    for (uint64_t run = 0; run < runs.size(); ++run) {
      const tap::PullAnswer answer = pull({.questions_only = true, .questions = {{{1}, log, run}}});
      for (const tap::Detail& packet : answer.evidence[0].details) digests.push_back(packet.sighting.digest);
    }
    return digests;
  }

  std::vector<Digest> digests_of(const std::vector<Packet>& packets) const {
    const packet::Digester digester(*Key::from_bytes(chain.key()));
    std::vector<Digest> digests;
    digests.reserve(packets.size());
    for (const Packet& one : packets)
      digests.push_back(digester.digest(Bytes(one).subspan(packet::kVxlanSize)).digest);
    return digests;
  }

  io::UdpSocket next = open_socket();
  io::UdpSender sender{next};
  io::Endpoint tap_address;
  DropsOddSizes function;
  std::optional<TapPump> pump;
  pb::Chain chain;

  uint64_t sequence = 0;
  LogId log = 0;
  std::vector<Packet> delivered;
  std::vector<tap::Run> runs;
  std::map<Lapse::Kind, std::vector<Lapse>> lapses;
};

class EveryRole : public TapPumpTest, public ::testing::WithParamInterface<tap::Role> {};
INSTANTIATE_TEST_SUITE_P(, EveryRole,
                         ::testing::Values(tap::Role::kTagger, tap::Role::kWitness, tap::Role::kExit));

TEST_P(EveryRole, LogsPacketsInTheOrderSentAndKeepsEachConnectionInOrder) {
  start(GetParam());
  std::mt19937 random(1);
  std::vector<Packet> sent;
  for (const Nanos end = io::monotonic_now() + 800 * kMillisecond; io::monotonic_now() < end;) {
    std::vector<Packet> batch;
    batch.reserve(20);
    for (int i = 0; i < 20; ++i)
      batch.push_back(make_packet(sent.size() + i, 20 + random() % 3 * 2, random() % 9));
    send(batch);
    sent.insert(sent.end(), batch.begin(), batch.end());
    deliver(sent.size());
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(logged(), digests_of(delivered));
  EXPECT_EQ(by_connection(delivered), by_connection(sent));
  EXPECT_TRUE(GetParam() == tap::Role::kTagger || delivered == sent);
}

TEST_P(EveryRole, CountsStrangersAndCarriesAnyFrame) {
  start(GetParam());
  send({{}, {1, 2, 3}, Packet(50), make_packet(1, 20, 1, kVni + 1)});
  std::mt19937 random(1);
  for (size_t count = 1; count <= 2000; ++count) {
    Packet mangled = make_packet(count, 60);
    for (int i = 0; i < 4; ++i) mangled[packet::kVxlanSize + 12 + random() % 30] = random();
    mangled.resize(packet::kVxlanSize + random() % 50 * 2);
    send({mangled});
    deliver(count);
    ASSERT_EQ(delivered.back(), mangled);
  }
  EXPECT_EQ(pump->tap_stats().malformed, 3);
  EXPECT_EQ(pump->tap_stats().unknown_vni, 1);
}

TEST_P(EveryRole, FinishesOnlyAChecksumThatItsSenderLeftToAnOffload) {
  start(GetParam());
  Packet offloaded = make_packet(1);
  const packet::Parsed parsed = packet::parse(Bytes(offloaded).subspan(packet::kVxlanSize));
  const size_t field = parsed.body.data() - offloaded.data() + parsed.checksum;
  packet::store(&offloaded[field], packet::fold(packet::sum_pseudo_header(parsed)));
  Packet damaged = offloaded;
  ++damaged[field];
  send({offloaded, damaged});
  deliver(2);
  EXPECT_THAT(delivered,
              testing::ElementsAre(GetParam() == tap::Role::kExit ? offloaded : make_packet(1), damaged));
}

TEST_F(TapPumpTest, AnOverflowIsALapseThoughNothingFollowsIt) {
  start(tap::Role::kExit);
  const std::vector<Packet> burst(40, make_packet(1, 1400));
  const Nanos before = io::monotonic_now();
  constexpr size_t kBursts = 1000;
  for (size_t i = 0; i < kBursts; ++i) send(burst);
  catch_up();
  const uint64_t lost = kBursts * burst.size() - pump->tap_stats().packets;
  ASSERT_GT(lost, 0);
  ASSERT_EQ(lapses[Lapse::Kind::kOverflow].size(), 1);
  EXPECT_GE(lapses[Lapse::Kind::kOverflow][0].packets, lost);
  EXPECT_GT(lapses[Lapse::Kind::kOverflow][0].from, before);
  EXPECT_EQ(pump->stats().overflows * burst.size(), lost);
}

TEST_F(TapPumpTest, Open_K34_JunkThatFillsTheSocketExcusesNothing) {
  start(tap::Role::kExit);
  const std::vector<Packet> junk(40, Packet(1400));
  for (int i = 0; i < 1000; ++i) send(junk);
  catch_up();
  ASSERT_EQ(lapses[Lapse::Kind::kOverflow].size(), 1);
  EXPECT_LT(pump->stats().overflows, 1000);
  EXPECT_EQ(lapses[Lapse::Kind::kOverflow][0].packets, 128 * pump->stats().overflows);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lapses[Lapse::Kind::kOverflow][0].packets, 0), "");
}

// A socket's filter sees only a train's first datagram, and no packet of the chain comes twice.
TEST_F(TapPumpTest, Open_K34_NorDoesJunkBehindHonestPackets) {
  start(tap::Role::kExit);
  for (uint16_t number = 0; number < 1000; ++number) {
    const Packet honest = make_packet(number, 1350);
    std::vector<Packet> train(40, Packet(honest.size()));
    train.front() = honest;
    send(train);
  }
  catch_up();
  ASSERT_GT(pump->tap_stats().malformed, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(lapses[Lapse::Kind::kOverflow], testing::IsEmpty()), "");
}

// The second chain is another tenant's.
class TwoTenants : public EveryRole {
 protected:
  void SetUp() override {
    EveryRole::SetUp();
    start(GetParam());
    pb::Chain other = chain;
    other.set_id(2);
    other.set_vni(kVni + 1);
    other.set_tenant("other");
    ASSERT_TRUE(pump->set_chain(other));
    // Its queue is there once the pump has turned at its deadline.
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    pump->turn();
  }
};

TEST_P(TwoTenants, K81_AFloodTooFastToReadCostsOnlyItsOwnPackets) {
  for (const uint32_t flooded : {kVni + 1, kVni + 2}) {
    for (int i = 0; i < 1000; ++i) send(std::vector(40, make_packet(0, 1400, 2, flooded)));
  }
  std::vector<Packet> own;
  for (uint16_t number = 0; number < 100; ++number) send({own.emplace_back(make_packet(number))});

  std::vector<Packet> arrived;
  for (const Nanos limit = io::monotonic_now() + 20 * kSecond; arrived.size() < own.size();) {
    ASSERT_LT(io::monotonic_now(), limit) << arrived.size() << " arrived";
    pump->turn();
    do {
      for (const io::Datagram& got : next.receive()) {
        if (packet::read_vxlan(got.bytes) == kVni) arrived.emplace_back(got.bytes.begin(), got.bytes.end());
      }
    } while (!next.drained());
  }
  EXPECT_TRUE(arrived == own);
  EXPECT_GT(pump->stats().overflows, 0);
}

TEST_P(TwoTenants, TrainsThatMixThemReorderNothingAndAreTakenApart) {
  std::vector<Packet> sent;
  for (uint16_t train = 0; train < 200; ++train) {
    const std::vector<Packet> both{make_packet(train, 20, 1, kVni + train % 2),
                                   make_packet(train, 20, 1, kVni + 1 - train % 2)};
    send(both);
    sent.insert(sent.end(), both.begin(), both.end());
  }
  ASSERT_TRUE(next.tell_origins());
  std::map<uint32_t, std::vector<Packet>> arrived;
  std::map<uint16_t, std::set<uint32_t>> by_source;
  for (const Nanos limit = io::monotonic_now() + 20 * kSecond;
       arrived[kVni].size() + arrived[kVni + 1].size() < sent.size();) {
    ASSERT_LT(io::monotonic_now(), limit);
    pump->turn();
    for (const io::Datagram& got : next.receive()) {
      arrived[*packet::read_vxlan(got.bytes)].emplace_back(got.bytes.begin(), got.bytes.end());
      by_source[got.origin->source.port()].insert(*packet::read_vxlan(got.bytes));
    }
  }
  for (const auto& [vni, packets] : arrived) {
    std::vector<Packet> own = sent;
    std::erase_if(own, [vni = vni](const Packet& packet) { return packet::read_vxlan(packet) != vni; });
    EXPECT_TRUE(packets == own) << vni;
  }
  EXPECT_EQ(by_source.size(), GetParam() == tap::Role::kExit ? 1 : 2);
}

INSTANTIATE_TEST_SUITE_P(Roles, TwoTenants,
                         testing::Values(tap::Role::kTagger, tap::Role::kWitness, tap::Role::kExit));

TEST(TenantLanes, K81_ScatteredVnisOfOneTenantAreOneRunIfTheyMust) {
  TenantLanes lanes;
  for (ChainId id = 1; id <= 500; ++id) lanes.add(id, 2 * id, "scattered");
  EXPECT_EQ(lanes.take_ranges().size(), 500);
  lanes.add(501, 2000, "last");
  const std::vector<io::UdpPort::Range> ranges = lanes.take_ranges();
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_EQ(std::tuple(ranges[0].first, ranges[0].last, ranges[0].queue), std::tuple(2, 1000, 1));
  EXPECT_EQ(std::tuple(ranges[1].first, ranges[1].last, ranges[1].queue), std::tuple(2000, 2000, 2));
}

TEST(TenantLanes, PastThePortsLimitsChainsShareTheFirstQueue) {
  TenantLanes lanes;
  for (ChainId id = 1; id <= 300; ++id) lanes.add(id, 2 * id, std::to_string(id));
  EXPECT_EQ(lanes.lane_of(2 * 255), 255);
  EXPECT_EQ(lanes.lane_of(2 * 256), 0);
  lanes.remove(7);
  lanes.add(301, 1, "new");
  EXPECT_EQ(lanes.lane_of(1), 7);
  for (ChainId id = 1000; id < 1400; ++id) lanes.add(id, 2 * id, std::to_string(1 + id % 2));
  const std::vector<io::UdpPort::Range> ranges = lanes.take_ranges();
  EXPECT_EQ(ranges.size(), io::UdpPort::kMostRanges);
  EXPECT_TRUE(io::UdpPort(open_socket()).steer(ranges));
}

TEST_F(TapPumpTest, ATaggerKeepsATunnelsFragmentsInOrderWithItsWholePackets) {
  start(tap::Role::kTagger);
  const Connection ends = lab::make_connection(packet::kUdp, "203.0.113.7", 40000, "203.0.113.8", 4789);
  std::vector<Packet> packets;
  for (uint16_t number = 0; number < 200; ++number) {
    const Packet inner = make_packet(number, number % 2 == 0 ? 600 : 20);
    for (Packet frame : number % 2 == 0
                            ? lab::build_fragments({.connection = ends, .payload = inner}, 512)
                            : std::vector<Packet>{lab::build_frame({.connection = ends, .payload = inner})}) {
      frame.insert(frame.begin(), inner.begin(), inner.begin() + packet::kVxlanSize);
      packets.push_back(frame);
    }
  }
  send(packets);
  deliver(packets.size());
  EXPECT_TRUE(delivered == packets);
}

TEST_F(TapPumpTest, AnOverflowIsNotPassedThoughTheKernelStampedNothing) {
  io::UdpSocket socket = open_socket();
  const int none = 0;
  ASSERT_EQ(setsockopt(socket.fd(), SOL_SOCKET, SO_TIMESTAMPING, &none, sizeof none), 0);
  start(tap::Role::kExit, std::move(socket));
  const std::vector<Packet> burst(40, make_packet(1, 1400));
  for (int i = 0; i < 1000; ++i) send(burst);
  const Nanos sent = io::monotonic_now();
  catch_up();
  ASSERT_EQ(lapses[Lapse::Kind::kOverflow].size(), 1);
  EXPECT_LT(lapses[Lapse::Kind::kOverflow][0].from, sent);
  EXPECT_EQ(pump->tap_stats().packets + pump->stats().overflows * burst.size(), 1000 * burst.size());
}

TEST_F(TapPumpTest, AnOverflowDuringAPullIsInItsAnswer) {
  start(tap::Role::kWitness);
  send({make_packet(1)});
  deliver(1);
  tap::Pull many{.questions_only = true};  // So that the next pull has much to look at.
  for (ChainId id = 2; id < 100'000; ++id) many.subscribe.push_back({.key = {id}});
  pull(many);
  int turns = 0;
  function.on_turn = [&] {
    if (++turns != 2) return;
    const std::vector<Packet> burst(40, make_packet(1, 1400));
    for (int i = 0; i < 1000; ++i) send(burst);
  };
  tap::PullAnswer answer = pull();
  ASSERT_GE(turns, 2);
  // A slow build needs several pulls to read as far as the overflow. The one that does must tell it.
  Nanos vouched_through = kLongAgo;
  for (int pulls = 1; pump->stats().overflows == 0; ++pulls) {
    ASSERT_LT(pulls, 10'000);
    vouched_through = answer.through;
    answer = pull();
  }
  const auto lapse = std::ranges::find(answer.lapses, Lapse::Kind::kOverflow, &Lapse::kind);
  ASSERT_NE(lapse, answer.lapses.end());
  EXPECT_LE(vouched_through, lapse->from);
}

TEST_F(TapPumpTest, AStallIsALapseInTheAnswerThatPassesIt) {
  start(tap::Role::kExit);
  send({make_packet(1)});
  const Nanos sent = io::monotonic_now();
  std::this_thread::sleep_for(std::chrono::milliseconds(150));
  const tap::PullAnswer answer = pull();
  ASSERT_EQ(answer.lapses.size(), 1);
  EXPECT_EQ(answer.lapses[0].kind, Lapse::Kind::kStall);
  EXPECT_LE(answer.lapses[0].from, runs.at(0).first);
  EXPECT_GE(answer.lapses[0].to, sent + 150 * kMillisecond);
}

TEST_F(TapPumpTest, AFailedSendIsALapse) {
  start(tap::Role::kWitness);
  pump->set_endpoint("next", {});
  pb::Chain neighbour = chain;
  neighbour.set_id(2);
  neighbour.set_vni(kVni + 1);
  ASSERT_TRUE(pump->set_chain(neighbour));
  send({make_packet(1), make_packet(3, 20, 1, kVni + 1), make_packet(2)});
  catch_up();
  ASSERT_EQ(lapses[Lapse::Kind::kSendFailed].size(), 1);
  EXPECT_EQ(lapses[Lapse::Kind::kSendFailed][0].side, tap::Side::kOut);
  EXPECT_EQ(lapses[Lapse::Kind::kSendFailed][0].packets, 2);
  EXPECT_EQ(lapses[Lapse::Kind::kSendFailed][0].chain, 1);
}

TEST_F(TapPumpTest, TheReturnPortTakesOnlyWhatTheFunctionSends) {
  start(tap::Role::kWitness);
  io::UdpSocket firewall = open_socket();
  std::vector<io::UdpSocket> sockets;
  sockets.push_back(open_socket());
  sockets.push_back(open_socket());
  ASSERT_TRUE(sockets[1].tell_origins());
  const io::Endpoint return_port = sockets[1].local();
  pump.emplace(tap::TapOptions{tap::Role::kWitness, "tap", 1}, std::move(sockets), nullptr);
  pump->set_endpoint("next", next.local());
  pump->set_endpoint("firewall", firewall.local());
  chain.mutable_functions(0)->set_address("firewall");
  ASSERT_TRUE(pump->set_chain(chain));

  io::UdpSocket stranger = std::move(*io::UdpSocket::open("127.0.9.1:0"));
  uint16_t number = 0;
  for (const io::UdpSocket* from : {&stranger, &firewall, &next, &firewall}) {
    io::UdpSender line(*from);
    line.add(return_port, make_packet(++number));
    line.flush();
  }
  deliver(2);
  EXPECT_THAT(delivered, testing::ElementsAre(make_packet(2), make_packet(4)));
  EXPECT_EQ(pump->stats().strangers, 2);
}

TEST_F(TapPumpTest, ALinkedFunctionsDropIsListed) {
  start(tap::Role::kWitness);
  send({make_packet(1, 21), make_packet(2)});
  deliver(1);
  catch_up();
  EXPECT_EQ(runs.at(0).absent.at(0).digest, digests_of({make_packet(1, 21)})[0]);
}

TEST_F(TapPumpTest, ARemovedChainsTaggerEndsItsRoundAndAdmitsNoMore) {
  start(tap::Role::kTagger);
  send({make_packet(1)});
  deliver(1);
  chain.set_removed(true);
  ASSERT_TRUE(pump->set_chain(chain));
  send({make_packet(2)});
  catch_up();
  EXPECT_EQ(runs.back().manifest.round->pool->packets, 1);
  EXPECT_EQ(pump->tap_stats().unknown_vni, 1);
}

TEST_F(TapPumpTest, OnlyANewVersionBeginsANewLogAndABadKeyChangesNothing) {
  start(tap::Role::kExit);
  ASSERT_TRUE(pump->set_chain(chain));
  EXPECT_TRUE(pull().news.empty());
  chain.set_version(2);
  pb::Chain broken = chain;
  broken.set_key("short");
  EXPECT_FALSE(pump->set_chain(broken));
  EXPECT_TRUE(pull().news.empty());
  ASSERT_TRUE(pump->set_chain(chain));
  EXPECT_EQ(pull().news.at(0).start->settings_version, 2);
}

}  // namespace
}  // namespace cw::node
