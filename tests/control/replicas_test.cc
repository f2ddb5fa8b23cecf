#include "control/seed.h"
#include "raft.pb.h"
#include "raft/layout.h"
#include "tests/control/fixture.h"

namespace cw::fleet::replicas_test {
namespace {

using ::testing::HasSubstr;

void add_ledger(Fleet& fleet, int number, const std::string& host = "") {
  fleet.add(node_spec(pb::NodeSpec::LEDGER, number, host.empty() ? fmt::format("store-{}", number) : host));
}

void add_idle_taps(pb::ApplySpecs& specs, int from, int to) {
  for (int i = from; i < to; ++i) *specs.add_nodes() = node_spec(pb::NodeSpec::WITNESS, i, "idle");
}

TEST(Replicas, LargeClusterIsFoundedWithGroupZeroOnNodesOfItsOwn) {
  pb::ApplySpecs specs;
  for (int i = 0; i < 15; ++i)
    *specs.add_nodes() = node_spec(pb::NodeSpec::LEDGER, i, fmt::format("store-{}", i));
  add_idle_taps(specs, 0, 12'000);
  const auto seed = control::make_seed(specs, kOperatorToken, 5, 6);
  ASSERT_TRUE(seed) << seed.error().message;
  for (const pb::GroupMember& member : seed->groups(0).members()) {
    const auto holds = [&](const pb::Group& group) { return control::is_member(group, member.node()); };
    EXPECT_EQ(std::ranges::count_if(seed->groups(), holds), 1) << member.node();
  }
}

TEST(Replicas, GroupZeroGetsNodesOfItsOwnAsTheClusterGrows) {
  Started fleet({.ledgers = 15, .groups = 6}, 3);
  for (int from = 1000; from < 13'000; from += 1000) {
    pb::ControlCommand command;
    add_idle_taps(*command.mutable_apply(), from, from + 1000);
    fleet.must(command);
  }
  fleet.world().run_for(30 * kSecond);
  ASSERT_TRUE(fleet.groups_become_whole(20 * kSecond));
  const uint64_t settled = fleet.state()->revision();
  fleet.world().run_for(20 * kSecond);
  EXPECT_EQ(fleet.state()->revision(), settled);
  for (const pb::GroupMember& member : fleet.state()->groups().at(0).members())
    EXPECT_EQ(fleet.replicas_on(member.node()), 1) << member.node();
}

TEST(Replicas, NodeThatStaysDeadIsReplacedAndErasesItsCopiesOnReturn) {
  Started fleet({.ledgers = 6, .groups = 5}, 3);
  fleet.process("ledger-0").power_off();
  fleet.world().run_for(25 * kSecond);
  EXPECT_EQ(fleet.replicas_on("ledger-0"), 5);
  ASSERT_TRUE(fleet.groups_become_whole(20 * kSecond));
  EXPECT_EQ(fleet.replicas_on("ledger-0"), 0);

  fleet.process("ledger-0").start();
  fleet.world().run_for(3 * kSecond);
  EXPECT_TRUE(fleet.ledger("ledger-0").host().groups().empty());
  fleet.world().run_for(30 * kSecond);
  EXPECT_EQ(fleet.replicas_on("ledger-0"), 5);
  EXPECT_TRUE(fleet.groups_whole());
}

// Either the disk is known to be full beforehand, or the copy is what shows it.
TEST(Replicas, AReplicaIsNotLeftOnItsWayToAFullDisk) {
  for (const int spare : {0, 1}) {
    Started fleet({.ledgers = 5, .groups = 1}, 3);
    for (const int number : {5, 6}) add_ledger(fleet, number);
    const std::string full = fmt::format("ledger-{}", 5 + spare);
    fleet.process(full).disk().set_full(true);
    fleet.world().run_for(20 * kSecond);
    fleet.process("ledger-4").power_off();
    fleet.world().run_for(35 * kSecond);
    EXPECT_TRUE(fleet.groups_become_whole(20 * kSecond));
    EXPECT_EQ(fleet.replicas_on("ledger-4"), 0);
    EXPECT_EQ(fleet.replicas_on(full), 0);
  }
}

TEST(Replicas, StatusNamesAFullDiskUntilItHasRoom) {
  Started fleet({}, 3);
  fleet.process("ledger-1").disk().set_full(true);
  fleet.rotate_key("chain-0");
  fleet.world().run_for(5 * kSecond);
  EXPECT_TRUE(fleet.status_of("ledger-1").disk_full());
  EXPECT_THAT(fleet.status()->groups(0).DebugString(), HasSubstr("disk full"));

  fleet.process("ledger-1").disk().set_full(false);
  ASSERT_TRUE(fleet.groups_become_whole(20 * kSecond));
  EXPECT_FALSE(fleet.status_of("ledger-1").disk_full());
}

TEST(Replicas, NodeWithAnEmptyDiskRejoinsItsGroups) {
  Started fleet({}, 3);
  sim::Process& process = fleet.process(fleet.leader());
  process.kill();
  process.disk().wipe();
  process.start();
  fleet.world().run_for(3 * kSecond);
  EXPECT_TRUE(fleet.groups_become_whole(10 * kSecond));
}

TEST(Replicas, LateMemberWithAnEmptyDiskRejoinsAGroupZeroThatNeedsItsVote) {
  Started fleet({.ledgers = 3, .replicas = 3}, 3);
  add_ledger(fleet, 3);
  fleet.world().run_for(kSecond);
  fleet.drain("ledger-0");
  ASSERT_TRUE(fleet.becomes_safe("ledger-0", 60 * kSecond));
  for (const char* node : {"ledger-1", "ledger-2", "ledger-3"}) fleet.process(node).kill();
  fleet.process("ledger-3").disk().wipe();
  for (const char* node : {"ledger-1", "ledger-2", "ledger-3"}) fleet.process(node).start();
  EXPECT_TRUE(fleet.groups_become_whole(20 * kSecond));
}

// Were it let go sooner, its disk could be reused. One old disk would then make all of the old list agree.
TEST(Replicas, NodeStaysInGroupZeroUntilEveryMemberHasHeardThatItLeft) {
  Started fleet({.ledgers = 3, .replicas = 3}, 3);
  fleet.world().network().isolate(fleet.process("ledger-2").address());
  add_ledger(fleet, 3);
  fleet.world().run_for(3 * kSecond);
  fleet.drain("ledger-0");
  EXPECT_FALSE(fleet.becomes_safe("ledger-0", 20 * kSecond));
  EXPECT_EQ(fleet.ledger("ledger-0").host().groups(), std::vector<raft::GroupId>{0});
  fleet.world().network().heal();
  EXPECT_TRUE(fleet.becomes_safe("ledger-0", 10 * kSecond));
}

TEST(Replicas, TwoNodesThatStayDeadAreBothReplaced) {
  Started fleet({}, 3);
  for (const int number : {5, 6}) add_ledger(fleet, number);
  for (const char* node : {"ledger-0", "ledger-1"}) fleet.process(node).power_off();
  fleet.world().run_for(25 * kSecond);
  ASSERT_TRUE(fleet.groups_become_whole(40 * kSecond));
  EXPECT_EQ(fleet.replicas_on("ledger-0") + fleet.replicas_on("ledger-1"), 0);
}

TEST(Replicas, NodeThatJoinsIsToldOfTheLastMove) {
  Started fleet({.ledgers = 3, .replicas = 3, .groups = 1}, 3);
  add_ledger(fleet, 3);
  fleet.world().run_for(kSecond);
  fleet.drain("ledger-0");
  ASSERT_TRUE(fleet.becomes_safe("ledger-0", 60 * kSecond));
  const pb::Group group = fleet.state()->groups().at(1);
  ASSERT_GT(group.moved_index(), 0);

  fleet.process("ledger-3").kill();
  fleet.process("ledger-3").disk().wipe();
  fleet.process("ledger-3").start();
  ASSERT_TRUE(fleet.groups_become_whole(20 * kSecond));
  fleet.world().run_for(3 * kSecond);
  const auto farewell = fleet.process("ledger-3").disk().get(raft::layout::farewell_key(1));
  EXPECT_EQ(parse_message<raft::pb::Farewell>(farewell->value_or(""))->last_index(), group.moved_index());
}

TEST(Replicas, WholeLedgerMovesToNewNodesAndAgentsFollow) {
  for (const uint32_t replicas : {3, 5}) {
    const int count = static_cast<int>(replicas);
    Started fleet({.ledgers = count, .replicas = replicas}, 6);
    for (int i = 0; i < count; ++i) add_ledger(fleet, 10 + i);
    for (int i = 0; i < count; ++i) fleet.drain(fmt::format("ledger-{}", i));
    for (int i = 0; i < count; ++i) {
      ASSERT_TRUE(fleet.becomes_safe(fmt::format("ledger-{}", i), 60 * kSecond));
      EXPECT_EQ(fleet.replicas_on(fmt::format("ledger-{}", i)), 0);
      fleet.process(fmt::format("ledger-{}", i)).power_off();
    }
    fleet.world().run_for(10 * kSecond);
    EXPECT_EQ(fleet.assignments(), 6);
    for (const char* node : {"tagger-0", "verifier-0", "gateway-0", "ledger-10"})
      fleet.process(node).restart();
    fleet.rotate_key("chain-0");
    EXPECT_LT(fleet.time_until_in_step(5 * kSecond), kForever);
    EXPECT_TRUE(fleet.groups_become_whole(10 * kSecond));

    pb::ControlCommand command;
    command.set_remove_node("ledger-0");
    fleet.must(command);
  }
}

TEST(Replicas, ANodeWithAnEmptyDiskFindsGroupZeroThroughItsFormerMembers) {
  Started fleet({.ledgers = 3, .replicas = 3}, 1);
  for (int i = 0; i < 3; ++i) add_ledger(fleet, 10 + i);
  for (int i = 0; i < 3; ++i) fleet.drain(fmt::format("ledger-{}", i));
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(fleet.becomes_safe(fmt::format("ledger-{}", i), 60 * kSecond));
  fleet.world().run_for(10 * kSecond);
  fleet.add(node_spec(pb::NodeSpec::VERIFIER, 9, "spare"));
  add_ledger(fleet, 13);
  fleet.world().run_for(10 * kSecond);
  EXPECT_TRUE(fleet.agent("verifier-9").directory().loaded());
  EXPECT_TRUE(fleet.agent("ledger-13").directory().loaded());
}

TEST(Replicas, MoveWhoseNewcomerDiesEndsElsewhere) {
  Started fleet({.ledgers = 3, .replicas = 3}, 3);
  add_ledger(fleet, 3);
  fleet.world().run_for(kSecond);
  fleet.drain("ledger-0");
  ASSERT_LT(
      fleet.time_until([&] { return fleet.replicas_on("ledger-3") > 0; }, 5 * kSecond, 100 * kMicrosecond),
      kForever);
  fleet.process("ledger-3").power_off();
  add_ledger(fleet, 4);
  ASSERT_TRUE(fleet.becomes_safe("ledger-0", 90 * kSecond));
  ASSERT_TRUE(fleet.groups_become_whole(60 * kSecond));
  EXPECT_EQ(fleet.replicas_on("ledger-4"), 3);
}

TEST(Replicas, MoveWhoseNewcomerDiesIsUndoneWhenThereIsNoOtherNode) {
  Started fleet({.ledgers = 3, .replicas = 3}, 3);
  add_ledger(fleet, 3);
  ASSERT_LT(
      fleet.time_until([&] { return fleet.replicas_on("ledger-3") > 0; }, 20 * kSecond, 100 * kMicrosecond),
      kForever);
  fleet.process("ledger-3").power_off();
  fleet.world().run_for(5 * kSecond);
  ASSERT_TRUE(fleet.groups_become_whole(60 * kSecond));
  EXPECT_EQ(fleet.replicas_on("ledger-3"), 0);
}

TEST(Replicas, NewNodeOnATakenHostTakesOnlyFromItsNeighbour) {
  Started fleet({.ledgers = 3, .replicas = 3, .groups = 5}, 3);
  add_ledger(fleet, 3, "store-0");
  fleet.world().run_for(60 * kSecond);
  for (const auto& [id, group] : fleet.state()->groups()) {
    EXPECT_NE(control::is_member(group, "ledger-0"), control::is_member(group, "ledger-3")) << id;
  }
  EXPECT_EQ(fleet.replicas_on("ledger-3"), 3);
}

TEST(Drain, LedgerNodeWithNoSpareHandsOverAndIsSafeOnlyWhileTheOthersAreHealthy) {
  Started fleet({}, 3);
  const std::string first = fleet.leader();
  fleet.drain(first);
  ASSERT_TRUE(fleet.becomes_safe(first, 10 * kSecond));
  EXPECT_THAT(fleet.status_of(first).drain_note(), HasSubstr("keep its disk"));
  for (const raft::GroupId group : {0, 1, 2}) EXPECT_FALSE(fleet.ledger(first).host().leads(group));

  const std::string other = first == "ledger-0" ? "ledger-1" : "ledger-0";
  fleet.process(other).kill();
  fleet.world().run_for(4 * kSecond);
  EXPECT_FALSE(fleet.status_of(first).safe_to_stop());
  EXPECT_THAT(fleet.status_of(first).drain_note(), HasSubstr(other));
}

TEST(Drain, N2643_ALedgerNodeIsNotSafeJustAfterAnotherHasStopped) {
  Started fleet({}, 3);
  std::vector<std::string> followers = fleet.ledgers();
  std::erase_if(followers, [&](const std::string& node) {
    const raft::Host& host = fleet.ledger(node).host();
    return host.leads(0) || host.leads(1) || host.leads(2);
  });
  fleet.process(followers.at(0)).kill();
  fleet.drain(followers.at(1));
  EXPECT_FALSE(fleet.becomes_safe(followers[1], 10 * kSecond));
}

TEST(Expulsion, N2648_JustAfterADeathDoNotCostAGroupItsMajority) {
  Started fleet({}, 0);
  std::vector<std::string> followers = fleet.ledgers();
  std::erase(followers, fleet.leader());
  for (const int dead : {0, 1}) fleet.process(followers.at(dead)).pause();
  pb::ControlCommand command;
  command.set_expel_server(fleet.state()->node(followers.at(2))->spec().host());
  const auto refused = fleet.submit(command);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("majority"));
}

// Random faults, commands and lossy links. Once they end, everything must come into step.
class Churn {
 public:
  explicit Churn(uint64_t seed) : fleet_({.servers = 4, .ledgers = 7, .groups = 3}, 12, seed) {}

  void run() {
    fleet_.world().network().weather = {.lost = 0.01, .repeated = 0.02, .late = 0.01};
    for (int round = 0; round < 25; ++round) {
      const std::vector<std::string> hit{ledger(), ledger(), fmt::format("verifier-{}", roll(4)),
                                         fmt::format("exit-{}", roll(4))};
      for (const std::string& node : hit) break_node(fleet_.process(node));
      command();
      fleet_.world().run_for(roll(8) == 0 ? 35 * kSecond : roll(3000) * kMillisecond);
      fleet_.world().network().heal();
      for (const std::string& node : hit) {
        fleet_.process(node).paused() ? fleet_.process(node).resume() : fleet_.process(node).start();
      }
      fleet_.world().run_for(roll(3000) * kMillisecond);
    }
    fleet_.world().network().weather = {};
    check();
  }

 private:
  int roll(int sides) { return static_cast<int>(fleet_.world().dice().next() % sides); }
  std::string ledger() { return fmt::format("ledger-{}", roll(7)); }

  void break_node(sim::Process& process) {
    const int fault = roll(6);
    if (!process.up() || process.paused()) return;
    if (fault == 0) process.kill();
    if (fault == 1) process.power_off();
    if (fault == 2) process.pause();
    if (fault == 3) fleet_.world().network().isolate(process.address());
  }

  void command() {
    pb::ControlCommand command;
    const int kind = roll(4);
    if (kind == 0) command.set_drain_node(ledger());
    if (kind == 1) command.set_undrain_node(ledger());
    if (kind == 2) *command.mutable_apply()->add_chains() = chain_spec(1 + roll(20), roll(4));
    if (kind == 3) command.mutable_rotate_key()->set_name("chain-0");
    const bool acknowledged = static_cast<bool>(fleet_.submit(command));
    if (kind == 3) ++(acknowledged ? rotations_ : doubtful_rotations_);
  }

  void check() {
    ASSERT_LT(fleet_.time_until_in_step(15 * kSecond, 50 * kMillisecond), kForever);
    ASSERT_TRUE(fleet_.groups_become_whole(90 * kSecond));
    ASSERT_LT(fleet_.time_until_in_step(15 * kSecond, 50 * kMillisecond), kForever);
    const uint32_t version = fleet_.state()->chain(1)->chain().version();
    EXPECT_GE(version, 1 + rotations_);
    EXPECT_LE(version, 1 + rotations_ + doubtful_rotations_);
  }

  Started fleet_;
  uint32_t rotations_ = 0;
  uint32_t doubtful_rotations_ = 0;
};

// CHAINWITNESS_SEEDS asks for more.
TEST(Churn, EverythingComesIntoStepAndNoCommandIsLostOrRepeated) {
  const char* wanted = std::getenv("CHAINWITNESS_SEEDS");
  const uint64_t seeds = wanted == nullptr ? 20 : std::stoull(wanted);
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(seed);
    Churn(seed).run();
  }
}

}  // namespace
}  // namespace cw::fleet::replicas_test
