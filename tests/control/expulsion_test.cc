#include "control/commands.h"
#include "control/expulsion_plan.h"
#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

using Role = pb::NodeSpec;
using ::testing::HasSubstr;

class Expulsions : public testing::Test {
 protected:
  Result<pb::ControlResult> expel(const std::string& server, bool unseen = false) {
    pb::ControlCommand command;
    command.set_expel_server(server);
    command.set_unseen(unseen);
    return fleet_.submit(command);
  }

  // The node's old process ends, and another starts at a new address.
  pb::NodeSpec move(const std::string& name, const std::string& server, const std::string& address) {
    pb::NodeSpec spec = fleet_.state()->node(name)->spec();
    fleet_.process(name).kill();
    spec.set_host(server);
    spec.set_rpc_address(address);
    fleet_.add(spec);
    fleet_.world().run_for(3 * kSecond);
    EXPECT_EQ(fleet_.state()->node(name)->spec().rpc_address(), address);
    return spec;
  }

  // As a tagger on no chain does, with a certificate of that enrolment.
  Result<pb::ControlResult> register_on(const std::string& server, uint64_t enrolment) {
    pb::ControlCommand command;
    *command.mutable_apply()->add_nodes() = node_spec(Role::TAGGER, 9, server);
    command.set_enrolment(enrolment);
    return control::outcome_of(fleet_.submit(command));
  }

  bool all_groups_have_leaders() {
    const auto status = fleet_.status();
    return status && std::ranges::none_of(status->groups(), &std::string::empty, &pb::GroupStatus::leader);
  }

  void restart_all_but_the_last() {
    for (const std::string& name : fleet_.ledgers()) fleet_.process(name).kill();
    for (int i = 0; i < 4; ++i) fleet_.process(fleet_.ledgers()[i]).start();
    fleet_.world().run_for(5 * kSecond);
  }

  std::string key() { return fleet_.state()->chain(1)->chain().key(); }

  Started fleet_{{.servers = 2}, 2};
};

using Moves = Expulsions;

TEST_F(Moves, TheMachineThatATapLeavesKeepsNoLiveKeyAndCanBeExpelled) {
  const std::string first = key();
  move("tagger-0", "lone", "lone:7100");
  const std::string second = key();
  move("tagger-0", "fresh", "fresh:7100");
  EXPECT_TRUE(first != second && second != key());
  EXPECT_TRUE(expel("lone"));
}

TEST_F(Moves, OnlyALaterEnrolmentBringsATapBackWhateverTheClocksSay) {
  ASSERT_TRUE(register_on("old", 5) && register_on("fresh", 6));
  for (const std::string& name : fleet_.ledgers()) fleet_.process(name).step_wall(-3600 * kSecond);
  EXPECT_THAT(register_on("old", 5).error().message, HasSubstr("has moved"));
  EXPECT_THAT(register_on("old", 6).error().message, HasSubstr("has moved"));
  EXPECT_TRUE(register_on("old", 7));
}

TEST_F(Expulsions, AServerThatNeverRanIsExpelledOnlyOnRequest) {
  EXPECT_THAT(expel("boxed").error().message, HasSubstr("--unseen"));
  ASSERT_TRUE(expel("boxed", true));
  EXPECT_FALSE(fleet_.state()->trust().admits(node_spec(Role::EXIT, 7, "boxed")));
}

TEST_F(Expulsions, AnAdmissionMustNameAnEnrolment) {
  ASSERT_TRUE(expel("server-0"));
  pb::ControlCommand command;
  command.mutable_admit()->set_server("server-0");
  EXPECT_THAT(fleet_.submit(command).error().message, HasSubstr("enrolment"));
  EXPECT_FALSE(fleet_.state()->trust().admits(fleet_.state()->node("exit-0")->spec(), 1));
}

TEST_F(Expulsions, RemovingALedgerNodeRotatesEveryKey) {
  fleet_.add(node_spec(Role::LEDGER, 5, "store-5"));
  fleet_.world().run_for(2 * kSecond);
  fleet_.drain("ledger-0");
  ASSERT_TRUE(fleet_.becomes_safe("ledger-0", 60 * kSecond));
  const std::string before = key();
  pb::ControlCommand command;
  command.set_expel_node("ledger-0");
  EXPECT_EQ(fleet_.submit(command)->changed(), 2);
  EXPECT_NE(key(), before);
}

TEST_F(Expulsions, NodesThatAreDownMakeNoMajority) {
  for (const char* name : {"ledger-0", "ledger-1"}) fleet_.process(name).kill();
  fleet_.world().run_for(5 * kSecond);
  EXPECT_THAT(expel("store-4").error().message, HasSubstr("ledger-0, ledger-1"));
  EXPECT_TRUE(expel("server-0"));
  fleet_.process("ledger-0").start();
  fleet_.process("ledger-1").start();
  fleet_.world().run_for(5 * kSecond);
  EXPECT_TRUE(expel("store-4"));
}

TEST_F(Expulsions, TheOtherLedgerNodesRestartTogetherWithoutAnExpelledOne) {
  ASSERT_TRUE(expel("store-4"));
  fleet_.world().run_for(kSecond);
  restart_all_but_the_last();
  EXPECT_TRUE(all_groups_have_leaders());
}

TEST_F(Expulsions, AnEarlierReleasesIsWrittenOffUntilItIsAdmitted) {
  const pb::NodeSpec expelled = node_spec(Role::LEDGER, 4, "store-4");
  control::ClusterState state;
  pb::NodeRecord node;
  *node.mutable_spec() = expelled;
  state.put(node);
  pb::Expulsion expulsion;
  expulsion.set_name("store-4");
  expulsion.set_whole_server(true);
  state.put(expulsion);
  control::Trust heard;
  EXPECT_THAT(control::expelled_ledgers(heard, &state), testing::ElementsAre(expelled.rpc_address()));
  expulsion.set_admitted_from(1);
  expulsion.set_revision(state.revision() + 1);
  heard.put(expulsion);
  EXPECT_THAT(control::expelled_ledgers(heard, &state), testing::IsEmpty());
}

TEST(Trust, ANewCertificateCountsAfterTheClocksAreSetBack) {
  constexpr Nanos kNow = 1'800'000'000 * kSecond;
  const pb::Identity exit = identity_of(node_spec(Role::EXIT, 0, "edge"), kNow);
  control::Trust trust;
  trust.set_time(kNow + 4 * exit.life());
  EXPECT_TRUE(trust.standing(exit, kNow));
  EXPECT_FALSE(trust.standing(exit, kNow + exit.life()) || trust.standing(exit, 0));
}

}  // namespace
}  // namespace cw::fleet
