#include "control/leader_spread.h"
#include "control/seed.h"
#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// The ledger nodes are listed zone by zone, so that an even spread is no accident of their order.
pb::ClusterSeed seed_of_the_reference_fleet() {
  pb::ApplySpecs specs;
  for (int i = 0; i < 21; ++i) {
    pb::NodeSpec& ledger = *specs.add_nodes() =
        node_spec(pb::NodeSpec::LEDGER, i, fmt::format("store-{}", i));
    ledger.set_zone(std::to_string(i / 7));
  }
  for (int i = 0; i < 6000; ++i)
    *specs.add_nodes() = node_spec(pb::NodeSpec::EXIT, i, fmt::format("server-{}", i));
  return *control::make_seed(specs, kOperatorToken);
}

TEST(Layout, TheReferenceFleetGetsAHundredGroupsThatNeedNoOneZone) {
  const pb::ClusterSeed seed = seed_of_the_reference_fleet();
  EXPECT_EQ(seed.groups_size(), 101);
  for (const pb::Group& group : seed.groups()) {
    std::map<std::string, int> in_zone;
    for (const pb::GroupMember& member : group.members()) {
      EXPECT_LE(
          ++in_zone[std::ranges::find(seed.specs().nodes(), member.node(), &pb::NodeSpec::name)->zone()], 2);
      EXPECT_EQ(control::is_member(seed.groups(0), member.node()), group.id() == 0);
    }
  }
}

TEST(Layout, PlannedLeadersAreEven) {
  const pb::ClusterSeed seed = seed_of_the_reference_fleet();
  std::map<uint32_t, pb::Group> groups;
  for (const pb::Group& group : seed.groups()) groups[group.id()] = group;
  std::map<std::string, int> leads;
  for (const auto& [id, leader] : control::plan_leaders(groups)) EXPECT_LE(++leads[leader.node()], 7);
  EXPECT_EQ(leads.size(), 16);
}

TEST(Layout, NodesThatReturnGetGroupsToLead) {
  Started fleet({.groups = 20}, 3);
  for (const char* node : {"ledger-0", "ledger-1"}) fleet.process(node).power_off();
  fleet.world().run_for(10 * kSecond);
  for (const char* node : {"ledger-0", "ledger-1"}) fleet.process(node).start();
  fleet.world().run_for(40 * kSecond);
  const auto status = fleet.status();
  std::map<std::string, int> leads;
  for (int group = 1; group <= 20; ++group) EXPECT_LE(++leads[status->groups(group).leader()], 5);
}

void add_ledger(Fleet& fleet, int number, const std::string& zone) {
  pb::NodeSpec ledger = node_spec(pb::NodeSpec::LEDGER, number, fmt::format("store-{}", number));
  ledger.set_zone(zone);
  fleet.add(ledger);
}

TEST(Layout, StatusWarnsOfAZoneThatGroupsNeedUntilReplicasHaveSpreadToAThird) {
  Started fleet({}, 3);
  for (int i = 10; i < 20; ++i) add_ledger(fleet, i, i < 18 ? "east" : "west");
  for (int i = 0; i < 5; ++i) fleet.drain(fmt::format("ledger-{}", i));
  fleet.world().run_for(60 * kSecond);
  EXPECT_THAT(fleet.status()->risks(), ElementsAre(HasSubstr("losing zone east would stop 3 group(s)")));

  add_ledger(fleet, 20, "north");
  fleet.world().run_for(30 * kSecond);
  EXPECT_THAT(fleet.status()->risks(), IsEmpty());
  for (int i = 10; i < 18; ++i) fleet.process(fmt::format("ledger-{}", i)).power_off();
  fleet.world().run_for(5 * kSecond);
  const auto status = fleet.status();
  ASSERT_TRUE(status);
  for (const pb::GroupStatus& group : status->groups()) EXPECT_NE(group.leader(), "");
}

TEST(Layout, StatusWarnsWhileNoVerifierIsASpare) {
  Started fleet({.spares = 0}, 3);
  EXPECT_THAT(fleet.status()->risks(), ElementsAre(HasSubstr("no verifier is a spare")));
  fleet.add(node_spec(pb::NodeSpec::VERIFIER, 77, "store-0"));
  fleet.world().run_for(3 * kSecond);
  EXPECT_THAT(fleet.status()->risks(), IsEmpty());
}

}  // namespace
}  // namespace cw::fleet
