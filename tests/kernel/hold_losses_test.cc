#include "tests/kernel/gates_fixture.h"

// What a hold loses is the tagger's own lapse. And another's filter on its devices harms no tenant.
namespace cw::kernel {
namespace {

class HoldLossTest : public GatesTest {
 protected:
  // All that has not come must be excused, and no more than was held.
  void expect_lapses(const std::vector<ChainId>& chains, Nanos first_sent_after,
                     const std::map<uint32_t, Nanos>& sent_by) {
    Nanos from = kForever;
    std::map<ChainId, uint64_t> excused;
    const Nanos limit = io::monotonic_now() + 20 * kSecond;
    wait_until([&] {
      watcher->drain(sink);
      for (const tap::Lapse& lapse : watcher->gates()->take_news().stalls) {
        if (lapse.kind != tap::Lapse::Kind::kSendFailed) continue;
        EXPECT_GT(lapse.from, first_sent_after - kMillisecond);
        from = std::min(from, lapse.from);
        excused[lapse.chain] += lapse.packets;
      }
      return io::monotonic_now() > limit || std::ranges::all_of(chains, [&](ChainId chain) {
               return delivered[chain].size() + excused[chain] >= offered[chain].size();
             });
    });
    if (read_at.size() == sent) GTEST_SKIP() << "the bug did not show this time";
    for (const ChainId chain : chains)
      EXPECT_GE(delivered[chain].size() + excused[chain], offered[chain].size());
    for (const auto& [number, time] : sent_by)
      EXPECT_TRUE(read_at.contains(number) || from <= time) << number;
    for (const auto& [chain, packets] : excused) {
      EXPECT_THAT(chains, testing::Contains(chain));
      EXPECT_LE(packets, sent);
    }
  }

  // One frame waits in a spell's queue, and one is parked if there is a second CPU.
  void lose_by(const std::string& harm, const std::vector<ChainId>& chains = {1}) {
    is_harmed = true;
    add_bridge_and_cable();
    start({{1, kLong}, {2, {}}, {3, {}}});
    const Nanos before = io::monotonic_now();
    send_until_one_waits(chains);
    std::map<uint32_t, Nanos> sent_by{{sent - 1, io::monotonic_now()}};
    move_to(other_cpu());
    send(chains);
    sent_by[sent - 1] = io::monotonic_now();
    OwnNetwork::run(harm);
    expect_lapses(chains, before, sent_by);
  }

  bool is_received() const { return point().direction == Point::Direction::kRx; }
};
INSTANTIATE_TEST_SUITE_P(Points, HoldLossTest, testing::Values("b:rx:4789", "a:tx:4789"));

TEST_P(HoldLossTest, V303_TheLastFramesOfAPortThatGoesDownAreALapse) { lose_by("ip link set dev a down"); }

TEST_P(HoldLossTest, V403_SoAreThoseOfOneThatIsDeleted) { lose_by("ip link delete dev a"); }

TEST_P(HoldLossTest, V303_EachChainOfATrainGetsIt) { lose_by("ip link delete dev a", {1, 2}); }

TEST_P(HoldLossTest, V308_SoAreTheFramesOfADeletedHoldDevice) {
  lose_by(is_received() ? "ip link delete dev cwhold0" : "ip link delete dev cwhold1");
}

TEST_P(HoldLossTest, V308_AndOfADeletedParkingQueue) {
  if (CPU_COUNT(&all_cpus) < 2) GTEST_SKIP() << "it needs two CPUs";
  lose_by("ip link delete dev cwhpark0");
}

TEST_P(HoldLossTest, AHoldThatLosesNothingGivesNoLapse) {
  start({{1, kShut}});
  for (int i = 0; i < 100; ++i) {
    send_slowly(1);
    move_to(other_cpu());
  }
  expect_all_in_order();
  EXPECT_THAT(watcher->gates()->take_news().stalls,
              testing::Each(testing::Field(&tap::Lapse::kind, tap::Lapse::Kind::kStall)));
}

class BridgePortLossTest : public HoldLossTest {};
INSTANTIATE_TEST_SUITE_P(Points, BridgePortLossTest, testing::Values("b:rx:4789"));

TEST_P(BridgePortLossTest, N8066_TheLastFramesOfOneThatStopsForwardingAreALapse) {
  lose_by("bridge link set dev b state 0");
}

class ForeignFilterTest : public GatesTest {
 protected:
  static void accept_all(const char* device, Point::Direction direction) {
    add_first_filter(device, direction,
                     {{BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, 0}, {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  }

  // The process does not run meanwhile.
  void send_restlessly() {
    for (int i = 0; i < 300; ++i) {
      send_slowly(1);
      move_to(other_cpu());
    }
  }

  void expect_no_further_spell() {
    wait_until([&] {
      send();
      watcher->gates()->take_news();
      return stats().obstacle.find("another's filter") != std::string::npos;
    });
    wait_until([&] { return read_at.size() == sent; });
    const uint64_t held = stats().held;
    delivered = offered = {};
    send_restlessly();
    expect_all_in_order();
    EXPECT_EQ(stats().held, held);
  }
};
INSTANTIATE_TEST_SUITE_P(Points, ForeignFilterTest, testing::Values("b:rx", "a:tx"));

// The host would take a fence for the frame that it is a copy of.
TEST_P(ForeignFilterTest, V901_OneThatTakesTheFencesNeitherChokesNorDoublesAConnection) {
  if (CPU_COUNT(&all_cpus) < 2) GTEST_SKIP() << "it needs two CPUs";
  is_harmed = true;
  start({{1, kShut}});
  OwnNetwork::run("sysctl -qw net.ipv4.conf.cwhold1.accept_local=1 net.ipv4.conf.cwhold1.rp_filter=0");
  accept_all("cwhold1", Point::Direction::kRx);
  send_restlessly();
  ASSERT_NO_FATAL_FAILURE(wait_until([&] { return read_at.size() == sent; }));
  EXPECT_EQ(delivered[1].size(), sent);
  EXPECT_FALSE(stats().overtakings.contains("waited_out"));
  expect_no_further_spell();
}

TEST_P(ForeignFilterTest, V901_DevicesAreReplacedOnceTheFencesHaveLostTheirAddress) {
  start({{1, kShut}});
  const int former = index_of("cwhold1");
  OwnNetwork::run("ip link set dev cwhold1 address 02:00:00:00:09:01");
  watcher->drain(sink);
  EXPECT_NE(index_of("cwhold1"), former);
  send_restlessly();
  expect_all_in_order();
  EXPECT_GT(stats().held, 0);
}

class OutletFilterTest : public ForeignFilterTest {};
INSTANTIATE_TEST_SUITE_P(Points, OutletFilterTest, testing::Values("b:rx"));

TEST_P(OutletFilterTest, V902_NoBarrierReachesATenantPastOneOnAnOutlet) {
  if (CPU_COUNT(&all_cpus) < 2) GTEST_SKIP() << "it needs two CPUs";
  is_harmed = true;
  start({{1, kShut}});
  std::array wires{Wire("a"), Wire("b")};
  for (const char* outlet : {"cwhout0", "cwhout1"}) accept_all(outlet, Point::Direction::kTx);
  send_restlessly();
  ASSERT_NO_FATAL_FAILURE(wait_until([&] { return read_at.size() == sent; }));
  for (Wire& wire : wires) {
    while (const std::optional<Packet> frame = wire.next()) ASSERT_GE(frame->size(), kShortestFrame);
  }
  expect_no_further_spell();
}

TEST_P(OutletFilterTest, V902_NewsOfOneStopsTheHoldsBeforeAnyFrameIsParked) {
  start({{1, kShut}});
  accept_all("cwhout0", Point::Direction::kTx);
  watcher->drain(sink);
  send_restlessly();
  expect_all_in_order();
  EXPECT_EQ(stats().held, 0);
}

TEST_P(OutletFilterTest, V902_ATcxProgramIsFoundThoughNothingTellsOfIt) {
  start({{1, {}}});
  if (!add_tcx("cwhout0", Point::Direction::kTx, 0)) GTEST_SKIP() << "it needs Linux 6.6";
  expect_no_further_spell();
}

TEST_P(OutletFilterTest, OneThatPassesFramesOnStopsNoHold) {
  start({{1, kShut}});
  add_first_filter("cwhout0", Point::Direction::kTx,
                   {{BPF_ALU64 | BPF_MOV | BPF_K, 0, 0, 0, -1}, {BPF_JMP | BPF_EXIT, 0, 0, 0, 0}});
  watcher->drain(sink);
  send_restlessly();
  expect_all_in_order();
  EXPECT_GT(stats().held, 0);
}

}  // namespace
}  // namespace cw::kernel
