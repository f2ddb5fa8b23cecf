// A machine that defers its writes, and a host that is about to be busy.

#include <gmock/gmock.h>

#include "raft/saved_state.h"
#include "tests/raft/cluster.h"

namespace cw::raft::test {
namespace {

constexpr GroupId kDeferring = 1;

Index saved_on(Cluster& cluster, int node) {
  SavedState state(cluster.node(node).disk(), kDeferring);
  EXPECT_TRUE(state.load());
  return state.applied();
}

TEST(DeferredWrites, AreSavedEveryFewSecondsAndOnceTheGroupIsIdle) {
  Cluster cluster({.groups = 2});
  const int leader = cluster.await_health(kDeferring);
  std::set<Index> saves;
  for (int i = 0; i < 200; ++i) {
    ASSERT_TRUE(cluster.write(std::to_string(i), kDeferring));
    cluster.world().run_for(100 * kMillisecond);
    saves.insert(saved_on(cluster, leader));
  }
  EXPECT_THAT(saves.size(), testing::AllOf(testing::Ge(4), testing::Le(7)));
  cluster.world().run_for(kSecond);
  EXPECT_EQ(saved_on(cluster, leader), cluster.status(leader, kDeferring).applied);
}

TEST(DeferredWrites, AreAppliedAgainAtAStartWithNoLeader) {
  Cluster cluster({.groups = 2});
  const int leader = cluster.await_health(kDeferring);
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(cluster.write(std::to_string(i), kDeferring));
  ASSERT_LT(saved_on(cluster, leader) + 10, cluster.status(leader, kDeferring).applied);
  cluster.world().run_for(50 * kMillisecond);
  for (int i = 0; i < cluster.size(); ++i) cluster.node(i).power_off();
  cluster.node(leader).start();
  cluster.world().run_for(kSecond);
  EXPECT_EQ(cluster.machine(leader, kDeferring)->length(), 19);  // No later entry vouches for the last.
}

// A real runtime writes to its sockets only between callbacks.
TEST(BusyHost, N1910_WarnsItsFollowersInAnEarlierCallbackThanItApplies) {
  Cluster cluster;
  const int leader = cluster.await_health();
  uint64_t warned_at = 0;
  cluster.network().filter = [&](const sim::Packet& packet) {
    if (packet.from != Cluster::address(leader) || packet.method != kDeliverMethod) return Nanos{0};
    const auto envelope = parse_message<pb::Envelope>(std::string(packet.bytes));
    if (warned_at == 0 && envelope && std::ranges::any_of(envelope->messages(), &pb::Message::has_busy_ticks))
      warned_at = cluster.world().events_run();
    return Nanos{0};
  };
  uint64_t applied_at = 0;
  cluster.record().on_commit = [&](GroupId, std::string_view) { applied_at = cluster.world().events_run(); };
  ASSERT_TRUE(cluster.write(std::string(200'000, 'c')));
  EXPECT_GT(warned_at, 0);
  EXPECT_LT(warned_at, applied_at);
}

}  // namespace
}  // namespace cw::raft::test
