#include <gtest/gtest-spi.h>

#include "base/restore_stamp.h"
#include "control/commands.h"
#include "control/edit.h"
#include "control/memory.h"
#include "control/recovery_plan.h"
#include "control/token.h"
#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

using Role = pb::NodeSpec;
using ::testing::HasSubstr;

// Group 0 is copied at the start, and can be put back to that.
class Recovery : public testing::Test {
 protected:
  Recovery() {
    pulse();
    for (const std::string& name : fleet_.ledgers())
      copies_.emplace(name, fleet_.process(name).disk().image());
  }

  // As a gateway's first, which makes the key for seals.
  void pulse() {
    pb::ControlCommand command;
    command.mutable_recovery();
    fleet_.must(command);
    fleet_.world().run_for(kSecond);
  }

  void put_back(bool marked, Nanos then = 10 * kSecond) {
    fleet_.world().run_for(kSecond);
    for (const auto& [name, image] : copies_) {
      sim::Process& process = fleet_.process(name);
      process.kill();
      process.disk().restore(image);
      ASSERT_TRUE(!marked || raft::put_back(process.disk(), 0, stamp_at(process.wall()), std::nullopt));
    }
    for (const auto& [name, image] : copies_) fleet_.process(name).start();
    fleet_.world().run_for(then);
  }

  void restore() {
    put_back(true);
    ASSERT_NE(fleet_.state()->settings().restored_at(), 0);
  }

  Result<pb::ControlResult> add_chain(const std::string& tenant, uint32_t vni, int server = 0,
                                      const std::string& point = "") {
    pb::ControlCommand command;
    pb::TenantSpec& owner = *command.mutable_apply()->add_tenants();
    owner.set_name(tenant);
    owner.set_token_hash(control::hash_token(tenant));
    pb::ChainSpec& chain = *command.mutable_apply()->add_chains() = chain_spec(50, server);
    chain.set_tenant(tenant);
    chain.set_vni(vni);
    if (!point.empty()) chain.add_tagger_at(point);
    auto result = fleet_.submit(command);
    fleet_.world().run_for(kSecond);
    return result;
  }

  void begin_removal(const std::string& name) {
    pb::ControlCommand command;
    command.mutable_remove_chain()->set_name(name);
    fleet_.must(command);
  }

  void remove_chain(const std::string& name, ChainId id) {
    begin_removal(name);
    const auto is_over = [&] {
      return fleet_.state()->chain(id)->retired() && fleet_.state()->releasing().empty();
    };
    ASSERT_LT(fleet_.time_until(is_over, 60 * kSecond), kForever);
  }

  bool holds(const std::string& tap, ChainId id) {
    return fleet_.agent(tap).directory().chains().contains(id);
  }

  void rotate_tokens(const std::string& to) {
    pb::ControlCommand command;
    command.set_rotate_operator_token(control::hash_token("operator " + to));
    fleet_.must(command);
    command.mutable_rotate_token()->set_name("acme");
    command.mutable_rotate_token()->set_token_hash(control::hash_token("acme " + to));
    fleet_.must(command);
  }

  bool opens(const std::string& token) {
    return fleet_.agent("gateway-0").directory().authenticate(token).has_value();
  }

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

  void copy_again() {
    fleet_.world().run_for(kSecond);
    for (auto& [name, image] : copies_) image = fleet_.process(name).disk().image();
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
  std::map<std::string, sim::Disk::Image> copies_;
};

TEST_F(Recovery, RotatedTokensStayRotatedThroughTwoRestoresAndAGatewaysRestart) {
  for (const std::string turn : {"first", "second"}) {
    rotate_tokens(turn);
    fleet_.world().run_for(kSecond);
    fleet_.process("gateway-0").restart();
    restore();
    EXPECT_TRUE(opens("operator " + turn) && opens("acme " + turn));
    EXPECT_FALSE(opens(std::string(kOperatorToken)) || opens("acme"));
  }
  EXPECT_FALSE(opens("operator first") || opens("acme first"));
}

TEST_F(Recovery, AGatewayThatWasAwayDoesNotUndoARotationSinceTheRestore) {
  rotate_tokens("lost");
  fleet_.world().run_for(kSecond);
  fleet_.process("gateway-0").kill();
  restore();
  rotate_tokens("new");
  fleet_.process("gateway-0").start();
  fleet_.world().run_for(3 * kSecond);
  EXPECT_TRUE(opens("operator new") && opens("acme new"));
}

TEST_F(Recovery, RemovedTenantsGetNoTokenBackHoweverManyThereAre) {
  pb::ControlCommand add;
  pb::ControlCommand remove;
  for (int i = 0; i < 2 * control::kMemoryPage + 1; ++i) {
    pb::TenantSpec& tenant = *add.mutable_apply()->add_tenants();
    tenant.set_name(std::to_string(i));
    tenant.set_token_hash(control::hash_token(tenant.name()));
    remove.mutable_remove()->add_tenants(tenant.name());
  }
  fleet_.must(add);
  copy_again();
  fleet_.must(remove);
  restore();
  EXPECT_TRUE(opens("acme"));
  for (const std::string& name : remove.remove().tenants()) ASSERT_FALSE(opens(name)) << name;
}

TEST_F(Recovery, AnExpelledServerStaysOutUntilItIsAdmitted) {
  const pb::NodeSpec exit = fleet_.state()->node("exit-0")->spec();
  ASSERT_TRUE(expel("server-0"));
  restore();
  EXPECT_FALSE(fleet_.state()->trust().admits(exit));
  pb::ControlCommand command;
  command.mutable_admit()->set_server("server-0");
  command.mutable_admit()->set_enrolment(7);
  fleet_.must(command);
  restore();
  for (const control::Trust* trust : {&fleet_.state()->trust(), &fleet_.agent("exit-1").directory().trust()})
    EXPECT_TRUE(trust->admits(exit, 7) && !trust->admits(exit, 6));
}

TEST_F(Recovery, ALedgerNodeThatTheCopyListsRejoinsOnlyWithALaterCertificate) {
  const pb::NodeSpec ledger = fleet_.state()->node("ledger-4")->spec();
  ASSERT_TRUE(expel(ledger.host()));
  pb::Identity earlier = identity_of(ledger);
  pb::Identity later = earlier;
  later.set_enrolment(fleet_.state()->trust().expulsions().begin()->second.time() + 1);
  EXPECT_FALSE(fleet_.state()->trust().admits(ledger, later.enrolment()));
  EXPECT_TRUE(fleet_.state()->trust().standing(later))
      << "its vote may be needed before any restore is known";
  restore();
  const control::Trust& trust = fleet_.state()->trust();
  EXPECT_TRUE(trust.admits(ledger, later.enrolment()));
  EXPECT_FALSE(trust.admits(ledger, earlier.enrolment()) || trust.standing(earlier));
}

TEST_F(Recovery, ATapIsBelievedOnlyWhereItRepeatsTheCluster) {
  ASSERT_TRUE(expel("server-0"));
  fleet_.world().run_for(kSecond);
  pb::Memory memory;
  *memory.add_expulsions() = fleet_.agent("exit-1").directory().trust().expulsions().begin()->second;
  const std::string honest = memory.SerializeAsString();
  (*memory.add_expulsions() = memory.expulsions(0)).set_name("server-1");
  memory.mutable_mark()->set_revision(UINT32_MAX);
  memory.set_operator_token_hash(control::hash_token("mine"));
  memory.set_operator_token_as_of(UINT32_MAX);
  memory.add_tenants()->set_name("acme");
  EXPECT_EQ(control::believed(*fleet_.state(), Role::EXIT, memory).SerializeAsString(), honest);
}

TEST_F(Recovery, ARunningTapThatMovedAfterTheCopyKeepsItsName) {
  const pb::NodeSpec moved = move("exit-0", "server-0", "exit-0:7310");
  restore();
  EXPECT_EQ(fleet_.state()->node("exit-0")->spec().rpc_address(), moved.rpc_address());
  EXPECT_TRUE(fleet_.in_step());
}

TEST_F(Recovery, AVniThatStayedWithItsTenantGoesBackToTheOldChain) {
  remove_chain("chain-0", 1);
  ASSERT_TRUE(add_chain("acme", 1));
  restore();
  EXPECT_FALSE(fleet_.state()->chain(1)->chain().removed());
  EXPECT_TRUE(holds("tagger-0", 1) && !holds("tagger-0", 3));
}

TEST_F(Recovery, TapsForwardALostChainUntilItsTenantHasItAgain) {
  ASSERT_TRUE(add_chain("acme", 77));
  restore();
  fleet_.process("witness-0").restart();
  fleet_.rotate_key("chain-0");
  fleet_.world().run_for(5 * kSecond);
  for (const char* tap : {"tagger-0", "witness-0", "exit-0"}) EXPECT_TRUE(holds(tap, 3)) << tap;
  EXPECT_THAT(add_chain("other", 77, 1).error().message, HasSubstr("still forward VNI 77 for tenant 'acme'"));
  ASSERT_TRUE(add_chain("acme", 77, 1));
  for (const char* tap : {"tagger-0", "witness-0", "exit-0"}) EXPECT_FALSE(holds(tap, 3)) << tap;
  const ChainId heir = fleet_.state()->chain_with_vni(77)->chain().id();
  EXPECT_GT(heir, 3);
  EXPECT_TRUE(holds("tagger-1", heir));
}

// The leap makes the ledger begin its list with the record of a loss.
TEST_F(Recovery, OnlyTheFirstChainWithALostOnesTenantAndNameBeginsWithALeap) {
  ASSERT_TRUE(add_chain("acme", 77));
  restore();
  ASSERT_TRUE(add_chain("other", 78, 1));
  EXPECT_EQ(fleet_.state()->chain("other", "chain-50")->assignment(), 1);
  ASSERT_TRUE(add_chain("acme", 79));
  const pb::ChainRecord heir = *fleet_.state()->chain("acme", "chain-50");
  EXPECT_GT(heir.assignment(), stamp_at(fleet_.state()->settings().restored_at()));
  EXPECT_TRUE(fleet_.state()->heirless().empty());
  EXPECT_THAT(add_chain("other", 77, 1).error().message, HasSubstr("still forward VNI 77"));
}

TEST_F(Recovery, AChainThatWasAddedAgainBeforeItsLossWasHeardOfLeapsThen) {
  ASSERT_TRUE(add_chain("acme", 77));
  for (const std::string& node : fleet_.nodes_on("server-0")) fleet_.process(node).pause();
  fleet_.process("gateway-0").pause();
  restore();
  ASSERT_TRUE(add_chain("acme", 78, 1));
  fleet_.world().run_for(5 * kSecond);
  ASSERT_EQ(fleet_.state()->chain("acme", "chain-50")->assignment(), 1);
  fleet_.process("gateway-0").resume();
  fleet_.world().run_for(10 * kSecond);
  EXPECT_GT(fleet_.state()->chain("acme", "chain-50")->assignment(), kLeastLeap);
}

TEST_F(Recovery, ATapKeepsNoVniForALostChainThatItHasLetGo) {
  ASSERT_TRUE(add_chain("acme", 77));
  fleet_.process("witness-0").kill();
  begin_removal("chain-50");
  fleet_.world().run_for(150 * kSecond);
  fleet_.process("witness-0").start();
  fleet_.world().run_for(10 * kSecond);
  ASSERT_FALSE(holds("witness-0", 3));
  restore();
  EXPECT_TRUE(add_chain("other", 77, 1));
}

// With a wrong clock, a certificate that was made before an expulsion can seem to be later.
TEST_F(Recovery, WithNoRestoreNoLedgerNodeTakesAnExpelledOnesLaterCertificate) {
  ASSERT_TRUE(expel("store-4"));
  fleet_.world().run_for(2 * kSecond);
  pb::Identity later = identity_of(fleet_.state()->node("ledger-4")->spec(), kSecond);
  later.set_enrolment(fleet_.state()->trust().expulsions().begin()->second.time() + 1);
  EXPECT_FALSE(fleet_.agent("ledger-0").directory().trust().standing(later));
}

TEST_F(Recovery, NoVersionComesAgainAfterARestoreByAFastClock) {
  fleet_.rotate_key("chain-0");
  for (const std::string& name : fleet_.ledgers()) fleet_.process(name).step_wall(3600 * kSecond);
  restore();
  for (int i = 0; i < 20; ++i) fleet_.rotate_key("chain-0");
  const uint32_t used = fleet_.state()->chain(1)->chain().version();
  for (const std::string& name : fleet_.ledgers()) fleet_.process(name).step_wall(-3600 * kSecond);
  fleet_.process("gateway-0").kill();
  restore();
  EXPECT_GT(fleet_.agent("tagger-0").directory().find_chain(1)->chain().version(), used);
  EXPECT_TRUE(fleet_.in_step());
}

TEST_F(Recovery, TheAlarmForPlainCopiesStaysUntilARestore) {
  fleet_.rotate_key("chain-0");
  put_back(false);
  for (int i = 0; i < 5; ++i) rotate_tokens(std::to_string(i));
  fleet_.world().run_for(10 * kSecond);
  EXPECT_THAT(fleet_.status()->problems(), testing::Contains(HasSubstr("gone back in time")));
  restore();
  EXPECT_EQ(fleet_.status()->health(), "healthy");
}

TEST_F(Recovery, AGatewayKeepsALostChainsVniWhileItsTapsAreAway) {
  ASSERT_TRUE(add_chain("acme", 77));
  for (const std::string& node : fleet_.nodes_on("server-0")) fleet_.process(node).pause();
  fleet_.process("gateway-0").restart();
  restore();
  EXPECT_THAT(add_chain("other", 77, 1).error().message, HasSubstr("still forward VNI 77"));
}

TEST_F(Recovery, ATapWithAnEarlierReleasesCacheComesToRememberItsChains) {
  ASSERT_TRUE(add_chain("acme", 77));
  fleet_.process("gateway-0").kill();
  for (const std::string& node : fleet_.nodes_on("server-0")) {
    fleet_.process(node).kill();
    pb::SyncUpdate cache = *parse_message<pb::SyncUpdate>(fleet_.cache(node));
    cache.clear_memory();
    fleet_.cache(node) = cache.SerializeAsString();
    fleet_.process(node).start();
  }
  fleet_.world().run_for(5 * kSecond);
  restore();
  EXPECT_TRUE(holds("tagger-0", 3));
}

class Points : public Recovery, public testing::WithParamInterface<const char*> {};

TEST_P(Points, OneThatWentToAnotherTenantDoesNotGoBackWhoeverIsAway) {
  ASSERT_TRUE(add_chain("acme", 77, 0, "eth0:rx"));
  copy_again();
  remove_chain("chain-50", 3);
  ASSERT_TRUE(add_chain("other", 78, 0, "eth0:rx"));
  fleet_.process(GetParam()).kill();
  restore();
  EXPECT_TRUE(fleet_.state()->chain(3)->chain().removed());
  EXPECT_TRUE(fleet_.state()->chain(3)->chain().evicted());
}

TEST_P(Points, NorToAChainThatWasClosingInTheCopy) {
  ASSERT_TRUE(add_chain("acme", 77, 0, "eth0:rx"));
  begin_removal("chain-50");
  copy_again();
  fleet_.world().run_for(30 * kSecond);
  ASSERT_TRUE(add_chain("other", 78, 0, "eth0:rx"));
  fleet_.process(GetParam()).kill();
  restore();
  EXPECT_TRUE(fleet_.state()->chain(3)->chain().evicted());
}

INSTANTIATE_TEST_SUITE_P(Recovery, Points, testing::Values("gateway-0", "tagger-0"));

using Moves = Recovery;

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

TEST_F(Moves, NoMachineThatANodeLeftGetsItBackFromARestore) {
  ASSERT_TRUE(register_on("first", 5) && register_on("middle", 6) && register_on("last", 7));
  restore();
  for (const auto& [server, enrolment] : {std::pair("first", 5), {"middle", 6}}) {
    EXPECT_FALSE(register_on(server, enrolment)) << server;
    pb::Identity left = identity_of(node_spec(Role::TAGGER, 9, server), fleet_.process("exit-0").wall());
    left.set_enrolment(enrolment);
    EXPECT_THAT(fleet_.agent("verifier-0").directory().trust().standing(left).error().message,
                HasSubstr("has moved"));
  }
  EXPECT_TRUE(register_on("last", 7));
}

TEST_F(Moves, AMoveThatIsRememberedFirstDoesNotUndoARemoval) {
  ASSERT_TRUE(register_on("first", 5) && register_on("last", UINT64_MAX / 4));
  pb::ControlCommand command;
  command.set_expel_node("tagger-9");
  fleet_.must(command);
  restore();
  EXPECT_FALSE(register_on("last", UINT64_MAX / 4));
}

using Expulsions = Recovery;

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

TEST_F(Expulsions, AWriteOffOutlastsARestore) {
  ASSERT_TRUE(expel("store-4"));
  fleet_.process("ledger-4").kill();
  copies_.erase("ledger-4");
  restore();
  restart_all_but_the_last();
  EXPECT_TRUE(all_groups_have_leaders());
}

// These nodes have no gates, so this one is admitted as if it had a later certificate.
TEST_F(Expulsions, AWriteOffEndsWhenTheRebuiltNodeIsBack) {
  ASSERT_TRUE(expel("store-4"));
  restore();
  restart_all_but_the_last();
  EXPECT_FALSE(all_groups_have_leaders());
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

TEST_F(Recovery, ARemovedChainThatRanOnAfterTheWrongBackupHasLostItsTail) {
  const auto monday = copies_;
  remove_chain("chain-0", 1);
  remove_chain("chain-1", 2);
  copy_again();
  const auto tuesday = copies_;
  const auto at_gateway = [&] { return *fleet_.agent("gateway-0").directory().find_chain(1); };
  restore();
  EXPECT_NE(at_gateway().list_end(), control::kEndUnknown);
  copies_ = monday;
  restore();
  EXPECT_FALSE(at_gateway().retired());
  copies_ = tuesday;
  restore();
  EXPECT_TRUE(at_gateway().retired());
  EXPECT_EQ(at_gateway().list_end(), control::kEndUnknown);
}

TEST_F(Recovery, ARemovedChainHasLostItsTailThoughItsVniWasReused) {
  const auto monday = copies_;
  const uint32_t vni = fleet_.state()->chain(1)->chain().vni();
  remove_chain("chain-0", 1);
  copy_again();
  const auto tuesday = copies_;
  copies_ = monday;
  restore();
  ASSERT_FALSE(fleet_.state()->chain(1)->retired());
  remove_chain("chain-0", 1);
  ASSERT_TRUE(add_chain("acme", vni));
  copies_ = tuesday;
  restore();
  const auto at_gateway = *fleet_.agent("gateway-0").directory().find_chain(1);
  ASSERT_TRUE(at_gateway.retired());
  EXPECT_EQ(at_gateway.list_end(), control::kEndUnknown);
}

TEST_F(Recovery, EveryNodeHearsHowFarTheCertificateClockGotBeforeEachRestore) {
  std::vector<std::pair<Nanos, Nanos>> expected;
  for (const Nanos time : {100 * kSecond, 200 * kSecond}) {
    pb::ControlCommand command;
    command.set_set_certificate_time(time);
    fleet_.must(command);
    expected.emplace_back(fleet_.state()->settings().restored_at(), time);
    fleet_.world().run_for(10 * kSecond);
    restore();
  }
  std::vector<std::pair<Nanos, Nanos>> heard;
  for (const pb::RestoreTime& lost : fleet_.agent("exit-0").directory().trust().lost_clocks())
    heard.emplace_back(lost.restored_at(), lost.time());
  EXPECT_EQ(heard, expected);
}

TEST_F(Recovery, NoNodeKeepsWhatTheWrongBackupMadeOfAnExpulsion) {
  const auto monday = copies_;
  ASSERT_TRUE(expel("store-4"));
  copy_again();
  const auto tuesday = copies_;
  const auto is_listed = [&] {
    return fleet_.agent("ledger-0").directory().trust().expulsions().at({true, "store-4"}).listed();
  };
  copies_ = monday;
  restore();
  EXPECT_TRUE(is_listed());
  copies_ = tuesday;
  restore();
  EXPECT_EQ(is_listed(), fleet_.state()->trust().expulsions().at({true, "store-4"}).listed());
}

TEST_F(Recovery, ATapThatHasNotBeenHeardSinceItIsNotSafeToStop) {
  fleet_.add(node_spec(Role::TAGGER, 9, "edge"));
  fleet_.add(node_spec(Role::EXIT, 9, "edge"));
  fleet_.world().run_for(kSecond);
  fleet_.drain("exit-9");
  copy_again();
  pb::ControlCommand command;
  pb::ChainSpec& later = *command.mutable_apply()->add_chains() = chain_spec(50, 9);
  later.clear_functions();
  fleet_.must(command);
  fleet_.world().run_for(kSecond);
  for (const char* node : {"gateway-0", "tagger-9", "exit-9"}) fleet_.process(node).pause();
  put_back(true, 3 * kSecond);
  EXPECT_FALSE(fleet_.status_of("exit-9").safe_to_stop());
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
