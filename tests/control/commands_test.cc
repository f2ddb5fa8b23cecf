#include "control/commands.h"

#include <gmock/gmock.h>

#include "control/chain_settings.h"
#include "control/directory.h"
#include "control/earlier.h"
#include "control/edit.h"
#include "control/limits.h"
#include "control/news.h"
#include "control/ports.h"
#include "control/protocol.h"
#include "control/seed.h"
#include "control/token.h"
#include "raft/memory_store.h"

namespace cw::control {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Command = pb::ControlCommand;

pb::NodeSpec node(const std::string& name, pb::NodeSpec::Role role, const std::string& host = "host") {
  pb::NodeSpec spec;
  spec.set_name(name);
  spec.set_role(role);
  spec.set_host(host);
  spec.set_rpc_address(name + ":1");
  spec.set_packet_address(name + ":2");
  return spec;
}

pb::ChainSpec chain(const std::string& name, uint32_t vni, const std::string& tenant = "acme") {
  pb::ChainSpec spec;
  spec.set_tenant(tenant);
  spec.set_name(name);
  spec.set_vni(vni);
  spec.set_tagger("t");
  spec.set_exit("e");
  spec.set_egress_address("out:4789");
  spec.add_functions()->set_name("firewall");
  spec.mutable_functions(0)->set_witness("w1");
  return spec;
}

pb::ChainSpec watched(const std::string& name, uint32_t vni, const std::string& tenant = "acme") {
  pb::ChainSpec spec = chain(name, vni, tenant);
  spec.add_tagger_at(name + "0:rx");
  spec.add_exit_at(name + "1:tx");
  spec.mutable_functions(0)->add_enters(name + "2:tx");
  spec.mutable_functions(0)->add_leaves(name + "2:rx");
  return spec;
}

Command apply(std::initializer_list<pb::ChainSpec> chains) {
  Command command;
  for (const pb::ChainSpec& spec : chains) *command.mutable_apply()->add_chains() = spec;
  return command;
}

void save_and_load(ClusterState& state, raft::MemoryStore& store, ClusterState& loaded) {
  raft::Batch changes;
  state.flush(changes);
  ASSERT_TRUE(store.write(changes));
  ASSERT_TRUE(loaded.load(store));
}

class Commands : public ::testing::Test {
 protected:
  Commands() {
    pb::ApplySpecs specs;
    for (const auto& spec : {node("l", pb::NodeSpec::LEDGER), node("t", pb::NodeSpec::TAGGER),
                             node("w1", pb::NodeSpec::WITNESS), node("w2", pb::NodeSpec::WITNESS),
                             node("e", pb::NodeSpec::EXIT), node("v", pb::NodeSpec::VERIFIER)}) {
      *specs.add_nodes() = spec;
    }
    for (const char* name : {"acme", "other"}) {
      pb::TenantSpec& tenant = *specs.add_tenants();
      tenant.set_name(name);
      tenant.set_token_hash(hash_token(name));
    }
    *specs.add_chains() = chain("web", 1);
    Command command;
    *command.mutable_seed() = *make_seed(specs, "operator", 1, 2);
    EXPECT_EQ(run(command).error(), "");
  }

  Command stamped(Command command) {
    stamp(command, 0, [this] { return ++counter_; }, kEdition);
    return command;
  }
  pb::ControlResult run(const Command& command) { return execute(state_, stamped(command)); }
  const pb::Chain& web() const { return state_.chain(1)->chain(); }
  std::string last_change() const { return state_.chain(1)->history().rbegin()->what(); }

  Directory gateway() const {
    Directory directory;
    directory.apply(news_for(state_, node("g", pb::NodeSpec::GATEWAY), 0));
    return directory;
  }

  void remove_web() {
    Command command;
    command.mutable_remove_chain()->set_name("web");
    EXPECT_EQ(run(command).error(), "");
  }

  // Its taps have heard so, too.
  void retire_web() { retire(1); }
  void retire(ChainId id) {
    Command retire;
    retire.mutable_decisions()->add_retired(id);
    Command::Released& released = *retire.mutable_decisions()->add_released();
    released.set_chain(id);
    released.set_revision(state_.revision() + 1);
    run(retire);
  }

  ClusterState state_;
  uint64_t counter_ = 0;
};

TEST_F(Commands, FillInDefaults) {
  EXPECT_EQ(web().flows(), pb::FLOWS_AUTO);
  EXPECT_EQ(web().max_delay_us(), 3000);
  EXPECT_EQ(web().mac_bits(), 32);
  EXPECT_EQ(web().version(), 1);
  EXPECT_EQ(web().functions(0).witness().packet_address(), "w1:2");
}

TEST_F(Commands, RefuseABadChainByNamingTheCauseAndChangeNothing) {
  using Spec = pb::ChainSpec;
  const std::vector<std::pair<std::function<void(Spec&)>, std::string>> cases = {
      {[](Spec& s) { s.set_name(""); }, "chain's name is missing"},
      {[](Spec& s) { s.set_name(std::string(65, 'x')); }, "longer than 64 bytes"},
      {[](Spec& s) { s.set_name("a\x1b[2J"); }, "control character"},
      {[](Spec& s) { s.set_name("a\u009b2J"); }, "control character"},
      {[](Spec& s) { s.set_name("good"); }, "listed twice"},
      {[](Spec& s) { s.set_tenant("nobody"); }, "no such tenant"},
      {[](Spec& s) { s.set_vni(0); }, "vni must be from 1 to 16777215"},
      {[](Spec& s) { s.set_vni(1 << 24); }, "vni must be from 1 to 16777215"},
      {[](Spec& s) { s.set_vni(1); }, "VNI 1 belongs to chain 'web' of tenant 'acme'"},
      {[](Spec& s) { s.set_vni(2); }, "VNI 2 is also given to chain 'good'"},
      {[](Spec& s) { s.set_tagger("x"); }, "there is no node 'x'"},
      {[](Spec& s) { s.set_exit("t"); }, "node 't' has the role tagger, not exit"},
      {[](Spec& s) { s.set_egress_address("no-port"); }, "egress"},
      {[](Spec& s) { s.set_egress_address("t:2"); }, "packets would loop"},
      {[](Spec& s) { s.set_egress_address("t:02"); }, "packets would loop"},
      {[](Spec& s) { set_max_delay(s, 0); }, "max_delay must be from 100us to 20ms"},
      {[](Spec& s) { set_max_delay(s, (Nanos{1} << 32) * kMicrosecond + 3 * kMillisecond); },
       "max_delay must"},
      {[](Spec& s) { s.set_mac_bits(31); }, "mac_bits must be from 32"},
      {[](Spec& s) { s.mutable_functions(0)->set_name("exit"); }, "may not be 'tagger' or 'exit'"},
      {[](Spec& s) { s.mutable_functions(0)->set_name("a>b"); }, "contain '>'"},
      {[](Spec& s) { *s.add_functions() = pb::FunctionSpec(s.functions(0)); }, "two functions are named"},
      {[](Spec& s) {
         s.add_functions()->set_name("ids");
         s.mutable_functions(1)->set_witness("w1");
       },
       "'w1' is used twice"},
      {[](Spec& s) {
         for (int i = 0; i < kMaxFunctions; ++i) s.add_functions();
       },
       "at most 8 functions"},
      {[](Spec& s) { s.add_exit_at("eth0"); }, "exit_at: \"eth0\" is not an interface and a direction"},
      {[](Spec& s) { s.add_exit_at("eth0:rx:0"); }, "is not an interface and a direction"},
      {[](Spec& s) { s.add_tagger_at("a-very-long-name:rx"); }, "at most 15 bytes"},
      {[](Spec& s) { s.add_exit_at("eth0:rx:4789"); }, "must say how its datagrams are addressed"},
      {[](Spec& s) { s.add_exit_at("eth0:rx:4789 to 10.0.0.5"); }, "must say how"},
      {[](Spec& s) { s.add_exit_at("eth0:tx:4789 from 10.0.0.4 to 10.0.0.5"); }, "must say how"},
      {[](Spec& s) { s.add_exit_at("eth0:rx:4789 from"); }, "is not an IP address"},
      {[](Spec& s) { s.add_exit_at("eth0:rx:4789 vlan 4095"); }, "is none of back, from IP"},
      {[](Spec& s) { s.add_exit_at("eth0:rx mac 02:00"); }, "is not an Ethernet address"},
      {[](Spec& s) { s.add_exit_at("eth0:rx to 10.0.0.5"); }, "a plain point takes only back and mac"},
      {[](Spec& s) { s.add_exit_at("eth0:rx mac 02:00:00:00:00:05"); }, "every function's enters need"},
      {[](Spec& s) { s.add_tagger_at("eth0:rx mac 02:00:00:00:00:05"); }, "only the points of enters"},
      {[](Spec& s) { s.add_tagger_at("lo:rx:4789"); }, "cannot hold packets on the loopback"},
      {[](Spec& s) { s.mutable_functions(0)->add_enters("fw0:tx"); }, "needs both enters and leaves"},
      {[](Spec& s) {
         s.mutable_functions(0)->add_enters("fw0:tx");
         s.mutable_functions(0)->add_leaves("fw0:tx:4789");
       },
       "\"fw0:tx:4789\" has the packets of \"fw0:tx\""},
      {[](Spec& s) {
         s.mutable_functions(0)->add_enters("fw0:tx");
         s.mutable_functions(0)->add_leaves("fw0:rx");
         s.mutable_functions(0)->clear_address();
       },
       "needs an address, since the tap before it is inline"},
      {[](Spec& s) {
         s.add_exit_at("eth0:rx:4789");
         s.clear_egress_address();
       },
       "egress is missing"},
  };
  const uint64_t revision = state_.revision();
  for (const auto& [spoil, cause] : cases) {
    Spec spec = chain("bad", 3);
    spoil(spec);
    EXPECT_THAT(run(apply({chain("good", 2), spec})).error(), HasSubstr(cause));
    EXPECT_EQ(state_.revision(), revision);
  }
}

TEST_F(Commands, KeepNamesAsText) {
  const std::string name = "<b>sjø/\"%s{}\"?#";
  EXPECT_EQ(run(apply({chain(name, 2)})).added(), 1);
  EXPECT_NE(gateway().find_chain("acme", name), nullptr);
}

TEST_F(Commands, ApplyingTheSameAgainChangesNothing) {
  pb::ChainSpec spec = chain("web", 1);
  spec.set_mac_bits(32);
  const uint64_t revision = state_.revision();
  EXPECT_EQ(run(apply({spec})).unchanged(), 1);
  EXPECT_EQ(state_.revision(), revision);

  Command add = apply({spec});
  add.mutable_apply()->set_only_new(true);
  EXPECT_THAT(run(add).error(), HasSubstr("already exists"));
}

using Changes = std::vector<std::pair<std::function<void(pb::ChainSpec&)>, std::string>>;

Changes changes_of_path() {
  using Spec = pb::ChainSpec;
  return {
      {[](Spec& s) { s.set_vni(9); }, "vni set to 9"},
      {[](Spec& s) { s.set_exit_via("relay:1"); }, "exit moved"},
      {[](Spec& s) { s.mutable_functions(0)->set_via("relay:2"); }, "function 'firewall' moved"},
      {[](Spec& s) { s.mutable_functions(0)->set_address("c:2"); }, "function 'firewall' moved"},
      {[](Spec& s) { s.mutable_functions(0)->set_witness("w2"); }, "function 'firewall' moved"},
      {[](Spec& s) { s.add_exit_at("eth0:rx:4789 from 10.0.0.4 to 10.0.0.5"); }, "exit moved"},
      {[](Spec& s) { s.add_tagger_at("t0:rx"); }, "tagger moved"},
      {[](Spec& s) { s.clear_functions(); }, "function 'firewall' removed"},
  };
}

Changes changes_beside_the_path() {
  using Spec = pb::ChainSpec;
  return {
      {[](Spec& s) { s.set_flows(pb::FLOWS_CHAIN); }, "flows set to chain"},
      {[](Spec& s) { s.set_max_delay_us(1500); }, "max_delay set to 1.5ms"},
      {[](Spec& s) { s.set_egress_address("b:1"); }, "egress moved"},
      {[](Spec& s) { s.set_carries(pb::CARRIES_OWN); }, "carries set to own"},
      {[](Spec& s) { s.set_mac_bits(40); }, "mac_bits set to 40"},
      {[](Spec& s) { s.mutable_functions(0)->set_may_drop(true); }, "function 'firewall' may now drop"},
      {[](Spec& s) { s.mutable_functions(0)->set_may_send(true); }, "function 'firewall' may now send"},
      {[](Spec& s) { s.mutable_functions(0)->add_allow("reject"); }, "function 'firewall' may now reject"},
  };
}

TEST_F(Commands, EverySettingMakesANewVersionAndKeepsTheKey) {
  run(apply({watched("seen", 2)}));
  for (const auto& [id, changes] : {std::pair(1, changes_beside_the_path()), {2, changes_of_path()}}) {
    const pb::ChainRecord& record = *state_.chain(id);
    const std::string key = record.chain().key();
    for (const auto& [change, what] : changes) {
      const uint32_t version = record.chain().version();
      pb::ChainSpec spec = spec_of(record.chain());
      change(spec);
      EXPECT_EQ(run(apply({spec})).changed(), 1) << what;
      EXPECT_EQ(record.chain().version(), version + 1);
      EXPECT_EQ(record.history().rbegin()->what(), what);
    }
    EXPECT_EQ(record.chain().key(), key);
  }
}

TEST_F(Commands, K84_NoChangeOfAnInlinePathIsMadeAndTheRefusalSaysHow) {
  const uint64_t revision = state_.revision();
  for (const auto& [change, what] : changes_of_path()) {
    pb::ChainSpec spec = spec_of(web());
    change(spec);
    EXPECT_THAT(run(apply({spec})).error(), testing::AllOf(HasSubstr(what), HasSubstr("on a new VNI")));
  }
  EXPECT_THAT(run(apply({watched("web", 1)})).error(), HasSubstr("on a new VNI"));
  EXPECT_EQ(state_.revision(), revision);

  run(apply({watched("seen", 2)}));
  EXPECT_THAT(run(apply({chain("seen", 2)})).error(), HasSubstr("on a new VNI"));
}

TEST_F(Commands, AMixedChainsPointsMayChange) {
  pb::ChainSpec spec = chain("mixed", 2);
  spec.add_tagger_at("t0:rx");
  run(apply({spec}));
  spec.set_tagger_at(0, "t1:rx");
  EXPECT_EQ(run(apply({spec})).changed(), 1);
}

TEST_F(Commands, AnInlineTapKeepsItsAddressUntilItsChainsAreRemoved) {
  Command move;
  pb::NodeSpec& witness = *move.mutable_apply()->add_nodes() = node("w1", pb::NodeSpec::WITNESS, "other");
  EXPECT_EQ(run(move).error(), "");
  witness.set_packet_address("elsewhere:2");
  EXPECT_THAT(run(move).error(), HasSubstr("tap 'w1' is inline at w1:2 for chain 'web'"));
  remove_web();
  EXPECT_EQ(run(move).error(), "");
}

TEST_F(Commands, N915_AVniNeverGoesToAnotherTenant) {
  run(apply({watched("seen", 2)}));
  run(apply({watched("seen", 3)}));
  remove_web();
  retire_web();
  raft::MemoryStore store;
  ClusterState loaded;
  ASSERT_NO_FATAL_FAILURE(save_and_load(state_, store, loaded));
  state_ = std::move(loaded);
  for (const uint32_t vni : {1, 2})
    EXPECT_THAT(run(apply({chain("new", vni, "other")})).error(), HasSubstr("was given to tenant 'acme'"));
  EXPECT_EQ(run(apply({chain("a", 1), chain("b", 2)})).added(), 2);
}

TEST_F(Commands, N1390_AVniIsReusedInlineOnlyThroughTheSameTapsAndFunctions) {
  remove_web();
  retire_web();
  raft::MemoryStore store;
  ClusterState loaded;
  ASSERT_NO_FATAL_FAILURE(save_and_load(state_, store, loaded));
  state_ = std::move(loaded);
  pb::ChainSpec other_witness = chain("new", 1);
  other_witness.mutable_functions(0)->set_witness("w2");
  pb::ChainSpec other_function = chain("new", 1);
  other_function.mutable_functions(0)->set_address("c:2");
  for (const pb::ChainSpec& spec : {other_witness, other_function})
    EXPECT_THAT(run(apply({spec})).error(), HasSubstr("take a new VNI"));
  EXPECT_EQ(run(apply({chain("new", 1)})).added(), 1);
}

TEST_F(Commands, K81_AnInlineTapGetsNoMoreTenantsThanItCanKeepApart) {
  const auto add = [](size_t number, auto make) {
    const std::string tenant = fmt::format("t{}", number);
    Command command = apply({make(tenant, 1000 + number, tenant)});
    pb::TenantSpec& spec = *command.mutable_apply()->add_tenants();
    spec.set_name(tenant);
    spec.set_token_hash(hash_token(tenant));
    return command;
  };
  for (size_t number = 2; number <= kMaxInlineTenants; ++number)
    ASSERT_EQ(run(add(number, chain)).added(), 1);
  EXPECT_THAT(run(add(300, chain)).error(), HasSubstr("would have 256 tenants"));
  EXPECT_EQ(run(add(301, watched)).added(), 1);
  EXPECT_EQ(run(apply({chain("second", 2)})).added(), 1);
}

TEST_F(Commands, K81_NorMoreRunsOfVnis) {
  Command command;
  for (uint32_t run = 2; run <= kMaxInlineRuns; ++run)
    *command.mutable_apply()->add_chains() =
        chain(fmt::format("c{}", run), 10 * run, run % 2 ? "acme" : "other");
  ASSERT_EQ(run(command).added(), kMaxInlineRuns - 1);
  EXPECT_THAT(run(apply({chain("last", 6000)})).error(), HasSubstr("would have 501 runs"));
  EXPECT_EQ(run(apply({chain("beside", 33), chain("last", 6000, "other")})).added(), 2);
}

TEST_F(Commands, G16_NoTwoChainsHaveTheSameFramesAtATap) {
  const auto at = [](const std::string& name, uint32_t vni, const std::string& point) {
    pb::ChainSpec spec = watched(name, vni);
    spec.set_tagger_at(0, point);
    return spec;
  };
  EXPECT_EQ(run(apply({at("a", 2, "t0:rx"), at("b", 3, "t1:rx:4789"), at("c", 4, "t1:rx:4789")})).added(), 3);
  for (const char* point : {"t0:rx", "t0:rx:4789", "t1:rx"})
    EXPECT_THAT(run(apply({at("d", 5, point)})).error(), HasSubstr(":rx of tap 't' belongs to chain"))
        << point;
  EXPECT_THAT(run(apply({at("b", 3, "t1:rx")})).error(), HasSubstr("belongs to chain 'c'"));
  EXPECT_THAT(run(apply({at("d", 5, "t2:rx"), at("e", 6, "t2:rx")})).error(),
              HasSubstr("belongs to chain 'e'"));
  EXPECT_EQ(run(apply({at("d", 5, "t0:rx"), at("a", 2, "t0:tx")})).error(), "");
}

TEST_F(Commands, H1104_ARepeatWhoseAnswerMayHaveBeenForgottenIsNotApplied) {
  Command rotate;
  rotate.mutable_rotate_key()->set_name("web");
  rotate = stamped(rotate);
  rotate.set_sent_before(state_.answers());
  EXPECT_EQ(execute(state_, rotate).error(), "");
  Command other;
  other.set_undrain_node("v");
  while (state_.answer_to(rotate.id()) != nullptr) run(other);
  EXPECT_THAT(execute(state_, rotate).error(), HasSubstr("no longer knows"));
  EXPECT_EQ(web().version(), 2);
}

TEST_F(Commands, H1119_AReplayedCommandFaresAsItDidUnderItsOwnRelease) {
  const auto replay = [&](const Command& command, uint32_t edition) {
    Command logged = stamped(command);
    logged.set_edition(edition);
    return execute(state_, logged).error();
  };
  pb::ChainSpec first = watched("seen", 2);
  ASSERT_EQ(run(apply({first})).error(), "");
  EXPECT_THAT(replay(apply({watched("seen", 3, "other")}), 3), HasSubstr("belongs to chain 'seen'"));
  first = watched("moved", 2);
  first.set_name("seen");
  const Command handover = apply({first, watched("seen", 3, "other")});
  EXPECT_THAT(replay(handover, kEdition), HasSubstr("has given it up"));
  EXPECT_EQ(replay(handover, 3), "");
  EXPECT_EQ(replay(apply({watched("moved", 4, "other")}), 2), "");
}

TEST_F(Commands, P8_AnExceptionStandsBesideNatButNotInAnOldLog) {
  pb::ChainSpec chain = watched("seen", 2);
  chain.add_select("not udp port 67-68");
  chain.clear_functions();
  pb::FunctionSpec& function = *chain.add_functions();
  function.set_name("fw");
  function.set_witness("w1");
  function.add_enters("fw:tx");
  function.add_leaves("fw:rx");
  function.add_allow("nat");
  Command logged = stamped(apply({chain}));
  logged.set_edition(kEditionOfExceptions - 1);
  EXPECT_THAT(execute(state_, logged).error(), HasSubstr("may change whether"));
  EXPECT_EQ(run(apply({chain})).error(), "");
}

TEST_F(Commands, SharedNewsIsWhatEachNodeWouldHaveBeenTold) {
  SharedNews shared;
  for (uint32_t vni = 2; vni < 40; ++vni) {
    ASSERT_EQ(run(apply({chain(fmt::format("c{}", vni), vni)})).error(), "");
    if (vni == 9) remove_web();
    for (uint64_t since = 0; since <= state_.revision() + 1; ++since) {
      for (const pb::NodeSpec& spec : {node("l", pb::NodeSpec::LEDGER), node("g", pb::NodeSpec::GATEWAY),
                                       node("new", pb::NodeSpec::LEDGER), node("t", pb::NodeSpec::TAGGER)}) {
        ASSERT_EQ(shared.news_for(state_, spec, since).DebugString(),
                  news_for(state_, spec, since).DebugString());
      }
    }
  }
}

TEST_F(Commands, H614_AVerifierThatMovesToAnotherEdgeServerGetsNoKeyThere) {
  const auto enrol = [&](const pb::NodeSpec& spec) {
    Command command;
    *command.mutable_apply()->add_nodes() = spec;
    EXPECT_EQ(run(command).error(), "");
    return news_for(state_, spec, 0).chains_size();
  };
  Command place;
  Command::Move& move = *place.mutable_decisions()->add_moves();
  move.set_chain(1);
  move.set_verifier("v");
  move.set_group(1);
  run(place);
  EXPECT_EQ(enrol(node("v", pb::NodeSpec::VERIFIER, "spare")), 1);
  const std::string key = web().key();
  enrol(node("t2", pb::NodeSpec::TAGGER, "edge"));
  EXPECT_EQ(enrol(node("v", pb::NodeSpec::VERIFIER, "edge")), 0);
  EXPECT_NE(web().key(), key);
  EXPECT_THAT(state_.unplaced(), ElementsAre(1));
}

TEST_F(Commands, InsertAndRemoveAFunction) {
  run(apply({watched("seen", 2)}));
  const pb::ChainRecord& seen = *state_.chain(2);
  Command insert;
  insert.mutable_insert_function()->mutable_chain()->set_name("seen");
  pb::FunctionSpec& ids = *insert.mutable_insert_function()->mutable_function();
  ids.set_name("ids");
  ids.set_witness("w2");
  ids.add_enters("ids0:tx");
  ids.add_leaves("ids0:rx");
  insert.mutable_insert_function()->set_before("dpi");
  EXPECT_THAT(run(insert).error(), HasSubstr("no function 'dpi'"));
  insert.mutable_insert_function()->set_before("firewall");
  EXPECT_THAT(run(insert).audience().chains(), ElementsAre(2));
  EXPECT_EQ(seen.chain().functions(0).name(), "ids");

  Command remove;
  remove.mutable_remove_function()->mutable_chain()->set_name("seen");
  remove.mutable_remove_function()->set_function("firewall");
  EXPECT_EQ(run(remove).error(), "");
  EXPECT_EQ(seen.history().rbegin()->what(), "function 'firewall' removed");
  EXPECT_THAT(state_.work("w1").chains, ElementsAre(1));
  EXPECT_THAT(state_.work("w2").chains, ElementsAre(2));

  remove.mutable_remove_function()->mutable_chain()->set_name("web");
  EXPECT_THAT(run(remove).error(), HasSubstr("on a new VNI"));
}

TEST_F(Commands, ChainsGetDistinctKeysAndARepeatedRotationCountsOnce) {
  run(apply({chain("a", 2), chain("b", 3)}));
  std::set<std::string> keys{web().key(), state_.chain(2)->chain().key(), state_.chain(3)->chain().key()};
  Command rotate;
  rotate.mutable_rotate_key()->set_name("web");
  rotate = stamped(rotate);
  execute(state_, rotate);
  execute(state_, rotate);
  EXPECT_EQ(web().version(), 2);
  keys.insert(web().key());
  EXPECT_EQ(keys.size(), 4);
}

TEST_F(Commands, HistoryIsBounded) {
  Command rotate;
  rotate.mutable_rotate_key()->set_name("web");
  for (int i = 0; i < 100; ++i) run(rotate);
  EXPECT_EQ(state_.chain(1)->history_size(), kMaxHistory);
  EXPECT_EQ(state_.chain(1)->history().rbegin()->version(), 101);
}

TEST_F(Commands, N2881_ManyChangesPushOutNoUnreadSettings) {
  pb::ChainSpec spec = watched("busy", 2);
  ASSERT_EQ(run(apply({spec})).error(), "");
  Command rotate;
  rotate.mutable_rotate_key()->set_name("busy");
  for (int i = 0; i < kMostEarlier; ++i) ASSERT_EQ(run(rotate).error(), "");
  EXPECT_THAT(run(rotate).error(), HasSubstr("has yet to pass"));
  EXPECT_EQ(run(apply({spec})).unchanged(), 1);
  spec.mutable_functions(0)->set_may_send(true);
  EXPECT_THAT(run(apply({spec})).error(), HasSubstr("has yet to pass"));
  spec.clear_functions();
  EXPECT_EQ(run(apply({spec})).error(), "");
  EXPECT_EQ(state_.chain(2)->earlier(0).version(), 1);
}

TEST_F(Commands, NameThatTwoTenantsUseNeedsItsTenant) {
  run(apply({chain("web", 2, "other")}));
  Command remove;
  remove.mutable_remove_chain()->set_name("web");
  EXPECT_THAT(run(remove).error(), HasSubstr("several tenants"));
  remove.mutable_remove_chain()->set_tenant("other");
  EXPECT_EQ(run(remove).error(), "");
  EXPECT_FALSE(web().removed());
}

TEST_F(Commands, RemovedChainFreesItsNameAndVniOnceRetiredButNeverItsId) {
  remove_web();
  EXPECT_THAT(run(apply({chain("web", 1)})).error(), HasSubstr("just removed"));
  retire_web();
  EXPECT_EQ(web().key(), "");
  EXPECT_EQ(run(apply({chain("web", 1)})).added(), 1);
  EXPECT_EQ(gateway().find_chain("acme", "web")->chain().id(), 2);
  EXPECT_EQ(gateway().chains_of("acme").size(), 2);
}

TEST_F(Commands, ChainKeepsItsGroup) {
  Command decide;
  Command::Move& move = *decide.mutable_decisions()->add_moves();
  move.set_chain(1);
  move.set_verifier("v");
  move.set_group(2);
  run(decide);
  Command add;
  *add.mutable_apply()->add_nodes() = node("v2", pb::NodeSpec::VERIFIER);
  run(add);
  move.set_verifier("v2");
  move.set_group(1);
  run(decide);
  EXPECT_EQ(state_.chain(1)->group(), 2);
  EXPECT_EQ(state_.chain(1)->assignment(), 2);
}

TEST_F(Commands, RotatedAndRemovedTokensStopWorking) {
  Directory directory = gateway();
  const auto catch_up = [&] {
    directory.apply(news_for(state_, node("g", pb::NodeSpec::GATEWAY), directory.revision()));
  };
  Command command;
  command.mutable_rotate_token()->set_name("acme");
  command.mutable_rotate_token()->set_token_hash(hash_token("fresh"));
  run(command);
  command.set_rotate_operator_token(hash_token("boss"));
  run(command);
  catch_up();
  EXPECT_FALSE(directory.authenticate("acme", 0));
  EXPECT_FALSE(directory.authenticate("operator", 0));
  EXPECT_TRUE(directory.authenticate("boss", 0)->is_operator);
  EXPECT_FALSE(directory.authenticate("fresh", 0)->is_operator);

  command.set_remove_tenant("acme");
  EXPECT_THAT(run(command).error(), HasSubstr("still has chains, such as 'web'"));
  remove_web();
  EXPECT_EQ(run(command).error(), "");
  catch_up();
  EXPECT_FALSE(directory.authenticate("fresh", 0));
  command.mutable_apply()->add_tenants()->set_name("acme");
  EXPECT_THAT(run(command).error(), HasSubstr("was removed"));
}

TEST_F(Commands, NodeInUseIsNotRemovedOrGivenAnotherRole) {
  Command command;
  for (const char* name : {"t", "l"}) {
    command.set_remove_node(name);
    EXPECT_THAT(run(command).error(), HasSubstr("drain it first"));
  }
  command.set_remove_node("w2");
  EXPECT_EQ(run(command).error(), "");
  *command.mutable_apply()->add_nodes() = node("t", pb::NodeSpec::EXIT);
  EXPECT_THAT(run(command).error(), HasSubstr("has the role tagger"));
}

TEST_F(Commands, StateSurvivesSavingAndLoading) {
  Command rotate;
  rotate.mutable_rotate_key()->set_name("web");
  rotate = stamped(rotate);
  execute(state_, rotate);
  raft::MemoryStore store;
  ClusterState loaded;
  ASSERT_NO_FATAL_FAILURE(save_and_load(state_, store, loaded));
  execute(loaded, rotate);
  for (const auto& [name, record] : state_.nodes()) {
    EXPECT_EQ(news_for(loaded, record.spec(), 0).DebugString(),
              news_for(state_, record.spec(), 0).DebugString());
  }

  raft::Batch later_version;
  later_version.put("#", "\x03\x01");
  ASSERT_TRUE(store.write(later_version));
  EXPECT_FALSE(ClusterState().load(store));
}

TEST_F(Commands, ATapsStartIsSavedButTakesNoRevision) {
  const uint64_t revision = state_.revision();
  const auto remembered_after_start = [this](uint64_t life) {
    Command command;
    Command::Starts::Start& start = *command.mutable_starts()->add_taps();
    start.set_node("t");
    start.set_life(life);
    EXPECT_EQ(run(command).error(), "");
    return news_for(state_, node("t", pb::NodeSpec::TAGGER), 0).chains(0).chain().remembered();
  };
  EXPECT_FALSE(remembered_after_start(7));
  EXPECT_FALSE(remembered_after_start(7));
  EXPECT_TRUE(remembered_after_start(9));
  EXPECT_EQ(state_.revision(), revision);

  raft::MemoryStore store;
  ClusterState loaded;
  ASSERT_NO_FATAL_FAILURE(save_and_load(state_, store, loaded));
  EXPECT_EQ(loaded.node("t")->DebugString(), state_.node("t")->DebugString());
}

TEST(Seed, SpreadsEachGroupOverDistinctHosts) {
  pb::ApplySpecs specs;
  for (int i = 0; i < 6; ++i)
    *specs.add_nodes() = node(fmt::format("l{}", i), pb::NodeSpec::LEDGER, fmt::format("h{}", i / 2));
  const auto seed = make_seed(specs, "operator", 3, 5);
  std::map<std::string, int> replicas;
  for (const pb::Group& group : seed->groups()) {
    std::set<int> hosts;
    for (const pb::GroupMember& member : group.members()) {
      hosts.insert((member.node()[1] - '0') / 2);
      ++replicas[member.node()];
    }
    EXPECT_EQ(hosts.size(), 3);
  }
  EXPECT_THAT(replicas, ::testing::Each(::testing::Pair(::testing::_, 3)));
  specs.mutable_nodes()->DeleteSubrange(0, 2);
  EXPECT_THAT(make_seed(specs, "operator").error().message, HasSubstr("5 replicas need 5 ledger nodes"));
}

TEST_F(Commands, H716_ForgettingAStagedChainTellsItsTenantOfNoLoss) {
  pb::ChainSpec trial = watched("trial", 2);
  trial.set_staged(true);
  ASSERT_EQ(run(apply({trial})).error(), "");
  Command command;
  command.mutable_remove_chain()->set_name("trial");
  run(command);
  retire(2);
  command.mutable_decisions()->add_freed(2);
  run(command);
  ASSERT_TRUE(state_.chain(2)->freed());
  EXPECT_FALSE(state_.tenant("acme")->has_last_freed());
}

class Versions : public Commands {
 protected:
  std::string version() { return full_version(*state_.chain("acme", "trial")); }

  std::string apply_if(const std::string& expected, bool staged, uint32_t max_delay_us = 3000) {
    Command command = apply({watched("trial", 2)});
    command.mutable_apply()->mutable_chains(0)->set_staged(staged);
    command.mutable_apply()->mutable_chains(0)->set_max_delay_us(max_delay_us);
    command.mutable_apply()->set_if_version(expected);
    return run(command).error();
  }

  void remove(bool and_free) {
    const ChainId id = state_.chain("acme", "trial")->chain().id();
    Command command;
    command.mutable_remove_chain()->set_name("trial");
    run(command);
    retire(id);
    command.mutable_decisions()->add_freed(and_free ? id : 0);
    run(command);
    ASSERT_EQ(state_.chain(id)->freed(), and_free);
    ClusterState loaded;
    save_and_load(state_, store_, loaded);
    state_ = std::move(loaded);
  }

  raft::MemoryStore store_;
};

TEST_F(Versions, V502_GoingLiveEndsTheVersionThatOthersRead) {
  ASSERT_EQ(apply_if("0", true), "");
  ASSERT_EQ(version(), "1");
  ASSERT_EQ(apply_if("1", false, 2000), "");
  EXPECT_THAT(apply_if("1", false, 5000), HasSubstr("read it again"));
  EXPECT_EQ(state_.chain("acme", "trial")->chain().max_delay_us(), 2000);
  EXPECT_EQ(apply_if(version(), false, 5000), "");
}

class VersionsOfARemovedChain : public Versions,
                                public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(VersionsOfARemovedChain, V502_AreNeverUsedAgain) {
  const auto [staged, freed] = GetParam();
  std::set<std::string> used;
  for (int life = 0; life < 3; ++life) {
    ASSERT_EQ(apply_if("0", staged), "");
    for (const std::string& former : used) EXPECT_THAT(apply_if(former, staged), HasSubstr("read it again"));
    used.insert(version());
    remove(freed);
  }
}

INSTANTIATE_TEST_SUITE_P(StagedOrFreed, VersionsOfARemovedChain,
                         testing::Combine(testing::Bool(), testing::Bool()));

class LongLists : public Commands {
 protected:
  // Gives the bytes of the largest page.
  size_t sync(Directory& directory, pb::NodeSpec::Role role) {
    size_t largest = 0;
    for (bool more = true; more;) {
      pb::SyncUpdate update = news_for(state_, node("t", role), directory.revision());
      largest = std::max(largest, update.ByteSizeLong());
      more = update.more();
      unpack_assignments(update);
      directory.trust().learn(update);
      directory.apply(update);
      const bool has_all = directory.trust().expulsions().size() == state_.trust().expulsions().size();
      EXPECT_EQ(update.more_expulsions(), !has_all);
    }
    EXPECT_EQ(directory.whole_revision(), state_.revision());
    return largest;
  }
};

TEST_F(LongLists, V602_TenantsComeInPagesAndNoneIsLeftOut) {
  const auto put_tenant = [&](int number) {
    pb::TenantRecord tenant;
    tenant.set_name(std::to_string(number));
    tenant.set_token_hash(std::string(33'000, 'x') + std::to_string(state_.revision()));
    state_.put(tenant);
  };
  for (const auto role : {pb::NodeSpec::GATEWAY, pb::NodeSpec::LEDGER}) {
    Directory directory;
    for (const int step : {1, 7}) {
      for (int number = 0; number < 1100; number += step) {
        put_tenant(number);
        if (number % 300 == 0) state_.put(*state_.chain(1));
      }
      EXPECT_LT(sync(directory, role), 1 << 20);
      ASSERT_EQ(directory.tenants().size(), state_.tenants().size());
      EXPECT_EQ(directory.find_chain(1) != nullptr, true);
      for (const auto& [name, tenant] : state_.tenants()) {
        if (role == pb::NodeSpec::GATEWAY) {
          EXPECT_EQ(directory.tenants().at(name).revision(), tenant.revision());
        }
      }
    }
  }
}

TEST_F(LongLists, V602_SoDoExpulsions) {
  for (int number = 0; number < 130'000; ++number) {
    pb::Expulsion expulsion;
    expulsion.set_whole_server(true);
    expulsion.set_name(fmt::format("{:0>250}", number * 7919 % 130'000));
    state_.put(expulsion);
    if (number == 70'000) state_.put(*state_.chain(1));
  }
  for (const auto role : {pb::NodeSpec::GATEWAY, pb::NodeSpec::TAGGER}) {
    Directory directory;
    EXPECT_LT(sync(directory, role), 8 << 20);
    EXPECT_NE(directory.find_chain(1), nullptr);
  }
}

}  // namespace
}  // namespace cw::control
