// Times here are the simulator's, so they do not depend on the machine.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "tests/raft/cluster.h"

namespace cw::raft::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class HostTest : public testing::Test {
 protected:
  void start(Shape shape = {}, uint64_t seed = 1) {
    cluster = std::make_unique<Cluster>(shape, seed);
    for (int group = shape.groups - 1; group >= 0; --group) leader = cluster->await_health(group);
    ASSERT_GE(leader, 0);
    follower = (leader + 1) % shape.voters;
  }

  void TearDown() override { EXPECT_THAT(cluster->record().violations, IsEmpty()); }

  void write_many(int count) {
    for (int i = 0; i < count; ++i) ASSERT_TRUE(cluster->write(fmt::format("command {}", i)));
  }

  void restart_wiped(int node) {
    cluster->node(node).kill();
    cluster->node(node).disk().wipe();
    cluster->node(node).start();
  }

  Nanos time_to_write() {
    const Nanos start = cluster->world().now();
    EXPECT_TRUE(cluster->write("timed"));
    return cluster->world().now() - start;
  }

  std::unique_ptr<Cluster> cluster;
  int leader = -1;
  int follower = -1;
};

TEST_F(HostTest, ALeaderThatHearsNobodyIsReplacedAsItResigns) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    start({}, seed);
    for (int other = 0; other < 5; ++other)
      cluster->network().cut(Cluster::address(other), Cluster::address(leader));
    const auto replaced = [&] { return cluster->leader() >= 0 && cluster->leader() != leader; };
    EXPECT_TRUE(cluster->world().run_until(replaced, 1200 * kMillisecond)) << "seed " << seed;
  }
}

TEST_F(HostTest, AGroupOfOneServesAndRestarts) {
  start({.voters = 1});
  EXPECT_EQ(*cluster->write("a"), 1);
  cluster->node(0).restart();
  EXPECT_EQ(*cluster->read(), 1);
}

TEST_F(HostTest, FollowersApplyACommitWithoutWaitingForAHeartbeat) {
  start();
  for (size_t length = 1; length < 20; ++length) {
    ASSERT_TRUE(cluster->write("a"));
    cluster->world().run_for(kMillisecond);
    EXPECT_EQ(cluster->machine(follower)->length(), length);
  }
}

TEST_F(HostTest, WritesFlowAgainWithinASecondOfASilentLeadersDeath) {
  std::vector<Nanos> gaps;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    start({}, seed);
    write_many(1);
    cluster->world().run_for(cluster->world().dice().between(0, 100 * kMillisecond));
    cluster->node(leader).power_off();
    gaps.push_back(time_to_write());
  }
  std::ranges::sort(gaps);
  fmt::print("median {} ms, worst {} ms\n", gaps[gaps.size() / 2] / kMillisecond, gaps.back() / kMillisecond);
  EXPECT_LT(gaps.back(), kSecond);
}

TEST_F(HostTest, AFollowerThatWakesOrReturnsDoesNotDeposeTheLeader) {
  start();
  const Term term = cluster->status(leader).term;
  cluster->node(follower).pause();
  cluster->world().run_for(3 * kSecond);
  cluster->node(follower).resume();
  cluster->network().isolate(Cluster::address(follower));
  cluster->world().run_for(3 * kSecond);
  cluster->network().heal();
  cluster->node(follower).restart();
  EXPECT_EQ(cluster->await_health(), leader);
  EXPECT_EQ(cluster->status(leader).term, term);
}

TEST_F(HostTest, ALeaderThatAppliesALargeCommandKeepsAllItsGroups) {
  start({.groups = 2});
  ASSERT_TRUE(cluster->host(cluster->leader(1))->transfer_leadership(1, Cluster::address(leader)));
  cluster->world().run_for(kSecond);
  const auto terms = [&] {
    return std::pair(cluster->status(follower, 0).term, cluster->status(follower, 1).term);
  };
  const auto before = terms();
  cluster->record().on_commit = [&](GroupId, std::string_view) {
    cluster->node(leader).pause();
    cluster->world().after(800 * kMillisecond, [&] { cluster->node(leader).resume(); });
  };
  ASSERT_TRUE(cluster->write(std::string(300'000, 'x')));
  cluster->world().run_for(2 * kSecond);
  EXPECT_EQ(terms(), before);
}

TEST_F(HostTest, ALeaderThatDiesOverALargeCommandIsStillReplaced) {
  start();
  cluster->record().on_commit = [&](GroupId, std::string_view) { cluster->node(leader).pause(); };
  cluster->start_write(0, std::string(4 << 20, 'x'), [](const auto&) {});
  ASSERT_TRUE(cluster->world().run_until([&] { return cluster->node(leader).paused(); }, kSecond));
  cluster->world().run_for(1800 * kMillisecond);
  EXPECT_GT(cluster->status(follower).term, cluster->status(leader).term);
}

TEST_F(HostTest, AWriteOffOutlastsAFullDisk) {
  start({.voters = 3});
  cluster->node(2).kill();
  for (const int i : {0, 1}) cluster->host(i)->write_off(Cluster::address(2));
  for (const int i : {0, 1}) {
    ASSERT_GE(cluster->await_leader(), 0);
    cluster->node(i).disk().set_full(true);
    EXPECT_FALSE(cluster->write("no room"));
    ASSERT_FALSE(cluster->host(i)->health());
    cluster->node(i).disk().set_full(false);
    cluster->world().run_for(3 * kSecond);
  }
  EXPECT_TRUE(cluster->write("room again"));
}

TEST_F(HostTest, AWriteOffEndsAtFollowersTooWhenTheMemberIsBack) {
  start({.voters = 3});
  const int returned = (leader + 2) % 3;
  cluster->host(follower)->write_off(Cluster::address(returned));
  cluster->world().run_for(kSecond);

  const sim::Disk::Image old_disk = cluster->node(leader).disk().image();
  cluster->network().isolate(Cluster::address(follower));
  ASSERT_TRUE(cluster->write("on the leader and the member that is back"));
  for (const int node : {leader, returned}) cluster->node(node).kill();
  cluster->node(leader).disk().restore(old_disk);
  cluster->world().run_for(10 * kSecond);
  cluster->network().heal();
  cluster->node(leader).start();
  cluster->world().run_for(5 * kSecond);
  EXPECT_FALSE(cluster->host(follower)->leads(0));
}

TEST_F(HostTest, AMemberWhoseSyncHangsIsNotHealthy) {
  for (const bool leads : {false, true}) {
    start();
    const int hung = leads ? leader : follower;
    cluster->node(hung).set_disk_time(1000 * kSecond);
    cluster->host(leader)->exercise_disks(0);
    cluster->world().run_for(4 * kSecond);
    EXPECT_TRUE(cluster->status(hung).stalled);
    for (const MemberStatus& member : cluster->status(leader).members)
      EXPECT_EQ(member.healthy(), member.address != Cluster::address(hung)) << member.address;
    EXPECT_EQ(static_cast<bool>(cluster->host(leader)->transfer_leadership(0, Cluster::address(follower))),
              leads);
  }
}

TEST_F(HostTest, ANewLeaderDoesNotTakeAHungMemberForHealthy) {
  start();
  cluster->node(follower).set_disk_time(1000 * kSecond);
  write_many(1);
  cluster->node(leader).kill();
  leader = cluster->await_leader();
  cluster->world().run_for(kSecond);
  const MemberStatus hung = cluster->status(leader).members.at(follower);
  EXPECT_TRUE(hung.reachable);
  EXPECT_FALSE(hung.healthy());
}

TEST_F(HostTest, OtherWorkGetsATurnBetweenCommandsThatWereCommittedTogether) {
  start({.voters = 1, .limits = {.turn_rows = 2}});
  size_t applied_by_next_turn = 0;
  for (int i = 0; i < 20; ++i) {
    cluster->host(0)->propose(0, "a", [&, i](const auto&) {
      if (i == 0) applied_by_next_turn = cluster->machine(0)->length();
    });
  }
  EXPECT_EQ(*cluster->write("last"), 21);
  EXPECT_EQ(applied_by_next_turn, 2);
}

TEST_F(HostTest, ALeaderIsElectedAndKeptOnDisksSlowerThanTheElectionTimeout) {
  start();
  for (int i = 0; i < 5; ++i) cluster->node(i).set_disk_time(800 * kMillisecond);
  cluster->node(leader).kill();
  const int next = cluster->await_leader();
  ASSERT_GE(next, 0);
  const Term term = cluster->status(next).term;
  write_many(5);
  EXPECT_EQ(cluster->status(next).term, term);
}

TEST_F(HostTest, ACutOffLeaderAnswersNoRead) {
  start();
  cluster->network().isolate(Cluster::address(leader));
  std::optional<Status> answer;
  cluster->host(leader)->read(0, [&](Status status) { answer = std::move(status); });
  cluster->world().run_for(2 * kSecond);
  ASSERT_TRUE(answer.has_value());
  EXPECT_FALSE(*answer);
  EXPECT_FALSE(cluster->machine(leader)->leading());
}

TEST_F(HostTest, FiveReplicasSurviveOneDestroyedAndARestartOfEachOther) {
  start();
  cluster->node(0).power_off();
  for (int i = 1; i < 5; ++i) {
    cluster->node(i).restart();
    ASSERT_TRUE(cluster->world().run_until([&] { return !cluster->status(i).recovering; }, 3 * kSecond));
    EXPECT_EQ(*cluster->write("a"), i);
  }
}

TEST_F(HostTest, AStuckGroupIsFreedByAnEmptyNodeAtTheLostAddress) {
  start({.voters = 3});
  write_many(3);
  cluster->node(0).power_off();
  cluster->node(1).restart();
  EXPECT_EQ(cluster->read().error().code, Code::kUnavailable);
  restart_wiped(0);
  ASSERT_TRUE(cluster->host(0)->join(0));
  EXPECT_EQ(*cluster->read(), 3);
}

TEST_F(HostTest, APowerCutNeedsNoOperator) {
  start();
  write_many(3);
  for (int i = 0; i < 5; ++i) cluster->node(i).power_off();
  for (int i = 0; i < 5; ++i) cluster->node(i).start();
  EXPECT_EQ(*cluster->read(), 3);
}

TEST_F(HostTest, EmptyDisksFoundNothing) {
  start({.voters = 3});
  for (int i = 0; i < 3; ++i) {
    restart_wiped(i);
    ASSERT_TRUE(cluster->host(i)->join(0));
  }
  EXPECT_EQ(cluster->await_leader(), -1);
}

TEST_F(HostTest, FoundersToldAgainToFoundAGroupCannotReplaceItsHistory) {
  start();
  const Addresses founders = Cluster::addresses({0, 1, 2, 3, 4});
  for (int i = 0; i < 5; ++i) ASSERT_TRUE(cluster->host(i)->join(7, founders));
  ASSERT_GE(cluster->await_health(7), 0);
  cluster->host(cluster->leader(7))->propose(7, "history", [](const auto&) {});
  cluster->world().run_for(kSecond);

  cluster->node(3).power_off();
  cluster->node(4).power_off();
  const auto found_again = cluster->node(2).disk().image();
  for (int i = 0; i < 3; ++i) {
    restart_wiped(i);
    ASSERT_TRUE(cluster->host(i)->join(7, founders));
  }
  EXPECT_EQ(cluster->await_leader(7), -1);
  cluster->node(3).start();
  cluster->node(4).start();
  EXPECT_EQ(cluster->await_leader(7), -1);  // Most disks are lost, so it is for the operator to restore.
  cluster->node(2).kill();
  cluster->node(2).disk().restore(found_again);
  cluster->node(2).start();
  ASSERT_GE(cluster->await_health(7), 0);
  EXPECT_THAT(cluster->machine(0, 7)->commands(), ElementsAre("history"));
}

TEST_F(HostTest, SeedCommandsComeFirstAndSeedingTwiceIsRefused) {
  start({.voters = 1});
  sim::Process& node = cluster->node(0);
  EXPECT_EQ(seed_group(node.disk(), 0, {node.address()}).error().code, Code::kConflict);
  node.kill();
  ASSERT_TRUE(seed_group(node.disk(), 1, {node.address()}, {"first", "second"}));
  node.start();
  ASSERT_EQ(cluster->await_leader(1), 0);
  EXPECT_THAT(cluster->machine(0, 1)->commands(), ElementsAre("first", "second"));
}

TEST_F(HostTest, AnEmptiedReplicaIsRefilledInChunks) {
  start({.limits = kTinyLimits});
  write_many(200);
  restart_wiped(follower);
  ASSERT_TRUE(cluster->host(follower)->join(0));
  ASSERT_GE(cluster->await_health(), 0);
  EXPECT_EQ(cluster->machine(follower)->commands().size(), 200);
  EXPECT_EQ(cluster->record().reloads, 1);
}

TEST_F(HostTest, ADeadMemberDoesNotMakeTheLogGrowWithoutBound) {
  start({.limits = kTinyLimits});
  cluster->node(follower).kill();
  cluster->world().run_for(2 * kSecond);
  write_many(300);
  EXPECT_LT(cluster->status(leader).log_bytes, kTinyLimits.log_bytes);
  const MemberStatus dead = cluster->status(leader).members.at(follower);
  EXPECT_FALSE(dead.reachable);
  EXPECT_EQ(dead.lag, 300);
}

TEST_F(HostTest, AGroupMovesToAllNewNodesWhileItServes) {
  start({.voters = 3, .spares = 3, .limits = kTinyLimits});
  write_many(50);
  for (int i = 3; i < 6; ++i) ASSERT_TRUE(cluster->host(i)->join(0));
  ASSERT_TRUE(cluster->host(leader)->change_members(0, Cluster::addresses({3, 4, 5})));
  for (int i = 0; i < 100; ++i) EXPECT_LT(time_to_write(), 100 * kMillisecond);
  ASSERT_GE(cluster->await_health(), 3);

  for (int i = 0; i < 3; ++i) ASSERT_TRUE(cluster->host(i)->leave(0));
  ASSERT_TRUE(cluster->node(0).disk().sync());
  EXPECT_EQ(cluster->node(0).disk().image().size(), 1);  // The farewell.
  EXPECT_GE(*cluster->read(), 150);
}

TEST_F(HostTest, ANewcomerThatNeverAnswersGetsNoVoteAndCanBeWithdrawn) {
  start({.voters = 3, .spares = 1});
  ASSERT_TRUE(cluster->host(leader)->change_members(0, Cluster::addresses({0, 1, 3})));
  cluster->world().run_for(3 * kSecond);
  EXPECT_EQ(cluster->status(leader).voters, Cluster::addresses({0, 1, 2}));
  EXPECT_FALSE(cluster->status(leader).settled);
  ASSERT_TRUE(cluster->host(leader)->change_members(0, Cluster::addresses({0, 1, 2})));
  EXPECT_EQ(cluster->await_health(), leader);
}

TEST_F(HostTest, LeadershipIsHandedOverWithoutATimeout) {
  start();
  write_many(1);
  ASSERT_TRUE(cluster->host(leader)->transfer_leadership(0, Cluster::address(follower)));
  EXPECT_LT(time_to_write(), 100 * kMillisecond);
  EXPECT_EQ(cluster->leader(), follower);
}

TEST_F(HostTest, FullDisksAcknowledgeNothingAndRecoverWithRoom) {
  start();
  write_many(3);
  for (int i = 0; i < 5; ++i) cluster->node(i).disk().set_full(true);
  EXPECT_FALSE(cluster->write("refused"));
  EXPECT_EQ(cluster->host(leader)->health().error().code, Code::kLimit);
  for (int i = 0; i < 5; ++i) cluster->node(i).disk().set_full(false);
  ASSERT_GE(cluster->await_health(), 0);
  EXPECT_EQ(*cluster->read(), 3);
}

TEST_F(HostTest, AFailedSyncStopsTheProcess) {
  start({.voters = 1});
  cluster->node(0).disk().fail_next_sync();
  EXPECT_FALSE(cluster->write("a"));
  EXPECT_FALSE(cluster->node(0).up());
}

TEST_F(HostTest, IdleGroupsShareMessagesAndNeverSync) {
  start({.groups = 100});
  const uint64_t syncs = cluster->node(0).disk().syncs();
  int calls = 0;
  cluster->network().filter = [&](const sim::Packet& packet) {
    calls += !packet.is_reply;
    return 0;
  };
  cluster->world().run_for(100 * kHeartbeatTicks * kTick);
  // At most a heartbeat and its answer for each ordered pair of the five processes.
  EXPECT_LE(calls, 101 * 2 * 20);
  EXPECT_EQ(cluster->node(0).disk().syncs(), syncs);
}

TEST_F(HostTest, WritesToManyGroupsShareOneSync) {
  start({.voters = 1, .groups = 20});
  const uint64_t syncs = cluster->node(0).disk().syncs();
  int done = 0;
  for (int group = 0; group < 20; ++group)
    cluster->host(0)->propose(group, "a", [&](const auto& result) { done += bool(result); });
  cluster->world().run_for(kSecond);
  EXPECT_EQ(done, 20);
  EXPECT_EQ(cluster->node(0).disk().syncs(), syncs + 1);
}

TEST_F(HostTest, TooMuchWaitingIsRefusedAtOnce) {
  start({.limits = kTinyLimits});
  int refused = 0;
  for (int i = 0; i < 10; ++i) {
    cluster->host(leader)->propose(0, std::string(10'000, 'x'),
                                   [&](const auto& result) { refused += !result; });
  }
  cluster->world().run_for(0);
  EXPECT_EQ(refused, 7);
}

TEST_F(HostTest, BadInputIsRefusedWithItsCause) {
  start();
  Host& host = *cluster->host(leader);
  EXPECT_THAT(cluster->write(std::string(kMaxCommandBytes + 1, 'x')).error().message,
              HasSubstr("over the limit"));
  EXPECT_THAT(host.change_members(0, {}).error().message, HasSubstr("1 to 7 replicas"));
  EXPECT_THAT(host.change_members(0, {"a:1", "a:1"}).error().message, HasSubstr("listed twice"));
  EXPECT_THAT(host.transfer_leadership(0, "a:1").error().message, HasSubstr("not a voter"));
  EXPECT_THAT(host.join(1, {"a:1"}).error().message, HasSubstr("not a founder"));
  EXPECT_THAT(cluster->read(9).error().message, HasSubstr("none of its replicas is known"));
}

TEST_F(HostTest, MalformedMessagesAndOtherVersionsAreRefused) {
  start();
  sim::Process& stranger = cluster->world().add("stranger:1");
  std::vector<std::string> errors;
  for (const char* request : {"\xff\xff\xff", "\x08\x02", "\x08\x03"}) {
    stranger.call(Cluster::address(leader), kDeliverMethod, request, kSecond,
                  [&](const auto& reply) { errors.push_back(reply ? "" : reply.error().message); });
    cluster->world().run_for(kSecond);
  }
  EXPECT_THAT(errors, ElementsAre(HasSubstr("malformed"), HasSubstr("version 3"), HasSubstr("calls itself")));
  EXPECT_TRUE(cluster->write("a"));
}

enum class Former : uint8_t { kWiped, kWipedAndToldOfTheMove, kRolledBack };

// Replica 2 misses a whole move from 0 to 3. Replica 0 then returns as `former`, and 1 gets an old disk.
// Those three are all of the old list, though only one of the group's disks is damaged. Says whether they
// elect a leader, which would lack an acknowledged write.
bool old_list_elects_a_leader(Former former) {
  Cluster cluster({.voters = 3, .spares = 1});
  EXPECT_GE(cluster.await_health(), 0);
  const sim::Disk::Image old_disk = cluster.node(1).disk().image();
  const sim::Disk::Image formers_disk = cluster.node(0).disk().image();
  cluster.network().isolate(Cluster::address(2));
  EXPECT_TRUE(cluster.host(3)->join(0));
  const Addresses target = Cluster::addresses({1, 2, 3});
  ReplicaStatus moved;
  for (int step = 0; step < 100 && !(moved.leading && moved.settled && moved.voters == target); ++step) {
    const int leader = cluster.await_leader();
    (void)cluster.host(leader)->change_members(0, target);
    cluster.world().run_for(100 * kMillisecond);
    moved = cluster.status(leader);
  }
  EXPECT_EQ(moved.voters, target);
  EXPECT_FALSE(moved.known_to_all);
  EXPECT_TRUE(cluster.write("after the move"));

  for (const int node : {0, 1}) cluster.node(node).kill();
  former == Former::kRolledBack ? cluster.node(0).disk().restore(formers_disk)
                                : cluster.node(0).disk().wipe();
  cluster.node(1).disk().restore(old_disk);
  cluster.network().heal();
  cluster.network().isolate(Cluster::address(3));
  for (const int node : {0, 1}) cluster.node(node).start();
  EXPECT_TRUE(cluster.host(0)->join_after(
      0, former == Former::kWipedAndToldOfTheMove ? Milestone{moved.term, moved.committed} : Milestone{}));
  return cluster.world().run_until(
      [&] { return cluster.status(0).leading || cluster.status(1).leading || cluster.status(2).leading; },
      10 * kSecond);
}

TEST(Members, AWipedReplicaThatIsToldOfTheLastMoveElectsNoLeaderByTheOldList) {
  EXPECT_TRUE(old_list_elects_a_leader(Former::kWiped));
  EXPECT_FALSE(old_list_elects_a_leader(Former::kWipedAndToldOfTheMove));
}

// Nobody can tell a replica of group 0 of the last move before it offers its vote.
TEST(Members, Open_K13_AWipedReplicaOfGroupZeroElectsNoLeaderByTheOldList) {
  const bool elected = old_list_elects_a_leader(Former::kWiped);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(elected), "");
}

// This one needs no blank vote, so it is not group 0's alone.
TEST(Members, Open_K13_ARolledBackFormerMemberElectsNoLeaderByTheOldList) {
  const bool elected = old_list_elects_a_leader(Former::kRolledBack);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(elected), "");
}

}  // namespace
}  // namespace cw::raft::test
