#include "control/changeover.h"
#include "control/limits.h"
#include "control/rollback.h"
#include "gateway/tenant/lost_time.h"
#include "raft/saved_state.h"
#include "tests/control/fixture.h"
#include "tests/control/refound.h"

namespace cw::fleet {
namespace {

using Role = pb::NodeSpec;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Two servers with a chain each, and a backup of that.
class Incarnations : public testing::Test {
 protected:
  Incarnations() {
    for (const auto& [name, node] : fleet_.state()->nodes()) settings_[name] = node.spec();
    back_up();
  }

  void back_up() {
    fleet_.world().run_for(kSecond);
    raft::SavedState state(fleet_.process(fleet_.leader()).disk(), 0);
    raft::Batch rows;
    ASSERT_TRUE(state.load() && state.view().scan("", "", [&](std::string_view key, std::string_view value) {
      rows.put(key, std::string(value));
      return true;
    }));
    backup_ = {};
    ASSERT_TRUE(backup_[0].write(rows));
  }

  // Every node changes over, but for those of the server `late`, which stay down.
  void restore(const std::string& late = "", const control::Past& past = {}, Nanos clock_error = 0) {
    fleet_.world().run_for(kSecond);
    std::vector<std::pair<pb::NodeSpec, sim::Process*>> nodes;
    for (const auto& [name, spec] : settings_) nodes.emplace_back(spec, &fleet_.process(name)).second->kill();
    restore_ = refound(backup_, nodes, past, nodes.front().second->wall() + clock_error, " anew");
    for (const auto& [spec, process] : nodes) {
      if (spec.host() != late) change_over(*process, restore_);
    }
    fleet_.world().run_for(10 * kSecond);
  }

  void bring_over(const std::string& server) {
    for (const std::string& node : fleet_.nodes_on(server)) change_over(fleet_.process(node), restore_);
    fleet_.world().run_for(10 * kSecond);
  }

  Result<pb::ControlResult> apply(pb::ChainSpec chain) {
    pb::ControlCommand command;
    pb::TenantSpec& owner = *command.mutable_apply()->add_tenants();
    owner.set_name(chain.tenant());
    owner.set_token_hash(control::hash_token(chain.tenant()));
    *command.mutable_apply()->add_chains() = std::move(chain);
    auto result = fleet_.submit(command);
    fleet_.world().run_for(10 * kSecond);
    return result;
  }

  static pb::ChainSpec chain_of(const std::string& tenant, uint32_t vni, int server = 0) {
    pb::ChainSpec chain = chain_spec(50, server);
    chain.set_tenant(tenant);
    chain.set_vni(vni);
    return chain;
  }

  void remove(const std::string& name) {
    pb::ControlCommand command;
    command.mutable_remove_chain()->set_name(name);
    fleet_.must(command);
    fleet_.world().run_for(25 * kSecond);
  }

  ChainId last_id() { return fleet_.state()->chains().back().chain().id(); }
  const pb::ChainRecord* held(const std::string& tap, ChainId id) {
    return fleet_.agent(tap).directory().find_chain(id);
  }
  bool opens(const std::string& token) {
    return fleet_.agent("gateway-0").directory().authenticate(token, 0).has_value();
  }
  std::vector<std::string> problems() {
    const auto status = fleet_.status();
    return {status->problems().begin(), status->problems().end()};
  }

  Started fleet_{{.servers = 2}, 2};
  std::map<std::string, pb::NodeSpec> settings_;
  Backup backup_;
  pb::Restore restore_;
};

TEST_F(Incarnations, ShareNoTokenOrKeyButTheOneThatSignsExports) {
  const std::string key = fleet_.state()->chain(1)->chain().key();
  const std::string export_key = fleet_.state()->settings().export_key();
  restore();
  EXPECT_TRUE(fleet_.in_step());
  EXPECT_THAT(problems(), IsEmpty());
  EXPECT_FALSE(opens("acme") || opens(std::string(kOperatorToken)));
  EXPECT_TRUE(opens("acme anew") && opens("operator anew"));
  EXPECT_NE(held("tagger-0", 1)->chain().key(), key);
  EXPECT_EQ(fleet_.state()->settings().export_key(), export_key);
}

TEST_F(Incarnations, KeepOutWhoeverTheBackupHadExpelled) {
  pb::ControlCommand command;
  command.set_expel_server("server-1");
  fleet_.must(command);
  back_up();
  restore("server-1");
  EXPECT_FALSE(fleet_.state()->trust().admits(settings_.at("exit-1")));
}

TEST_F(Incarnations, HaveTheNodesOfTheSettingsAndTheTapsThatChainsName) {
  for (const char* gone : {"verifier-1", "exit-1", "ledger-4"}) {
    fleet_.process(gone).kill();
    settings_.erase(gone);
  }
  fleet_.add(settings_["ledger-5"] = node_spec(Role::LEDGER, 5, "store-5"));
  restore();
  EXPECT_TRUE(fleet_.groups_whole());
  EXPECT_FALSE(fleet_.state()->node("verifier-1") || fleet_.state()->node("ledger-4"));
  EXPECT_THAT(problems(), Contains("nodes that are down: exit-1"));
}

TEST_F(Incarnations, SendPacketsToWhereTheSettingsHaveATap) {
  fleet_.process("exit-0").kill();
  pb::NodeSpec& moved = settings_.at("exit-0");
  moved.set_rpc_address("fresh:7000");
  moved.set_packet_address("fresh:4789");
  fleet_.add(moved);
  fleet_.process("exit-0").kill();
  restore();
  EXPECT_EQ(held("witness-0", 1)->chain().exit().packet_address(), "fresh:4789");
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Incarnations, GiveNoIdOrVersionTwiceFromOneBackupWhateverTheClockSays) {
  std::set<ChainId> ids;
  std::set<uint32_t> versions;
  uint64_t revision = 0;
  for (const Nanos clock_error : {3600 * kSecond, Nanos{0}, Nanos{0}}) {
    restore("", {.last_restore = restore_}, clock_error);
    ASSERT_TRUE(apply(chain_of("acme", 77)));
    EXPECT_TRUE(ids.empty() || last_id() >= *ids.rbegin() + control::kMaxChainsEver);
    ids.insert(last_id());
    EXPECT_EQ(fleet_.agent("gateway-0").directory().chains_known_through(), last_id());
    EXPECT_TRUE(versions.insert(fleet_.state()->chain(1)->chain().version()).second);
    EXPECT_GT(restore_.stamp(), std::exchange(revision, fleet_.state()->revision()));
    fleet_.rotate_key("chain-0");
    EXPECT_TRUE(versions.insert(fleet_.state()->chain(1)->chain().version()).second);
    EXPECT_THAT(problems(), IsEmpty());
  }
}

TEST_F(Incarnations, GiveOtherIdsEvenIfTheSetUpFolderWasLostToo) {
  std::set<ChainId> ids;
  for (int i = 0; i < 3; ++i) {
    restore();
    ASSERT_TRUE(apply(chain_of("acme", 77)));
    EXPECT_TRUE(ids.insert(last_id()).second);
  }
}

TEST_F(Incarnations, KeepTheirIdsThroughASecondBackupAndARestart) {
  restore();
  ASSERT_TRUE(apply(chain_of("acme", 77)));
  const ChainId second = last_id();
  back_up();
  restore();
  ASSERT_TRUE(apply(chain_spec(60, 1)));
  for (const auto& [name, spec] : settings_) fleet_.process(name).restart();
  EXPECT_LT(fleet_.time_until_in_step(20 * kSecond), kForever);
  EXPECT_EQ(fleet_.state()->chains().size(), 4);
  EXPECT_EQ(fleet_.state()->chain(second)->chain().vni(), 77);
  EXPECT_FALSE(fleet_.state()->chain(3) || fleet_.state()->chain(second + 1));
}

TEST_F(Incarnations, EndAChainThatWasClosingWithAListOfUnknownLength) {
  pb::ControlCommand command;
  command.mutable_remove_chain()->set_name("chain-0");
  fleet_.must(command);
  back_up();
  restore();
  EXPECT_TRUE(fleet_.state()->chain(1)->retired());
  EXPECT_EQ(fleet_.state()->chain(1)->list_end(), UINT64_MAX);
  EXPECT_FALSE(held("tagger-0", 1));
}

// The backup has a chain with a set of ports, and one row.
class RestoredPorts : public Incarnations {
 protected:
  RestoredPorts() {
    spec_.clear_functions();
    spec_.add_tagger_at("ports/web:rx");
    spec_.add_exit_at("out:tx");
    EXPECT_TRUE(apply(spec_));
    put(1);
    back_up();
  }

  void put(int guest) {
    pb::ControlCommand command;
    command.mutable_port()->mutable_chain()->set_name(spec_.name());
    pb::Port& port = *command.mutable_port()->mutable_port();
    port.set_id(std::to_string(guest));
    port.set_server("server-0");
    port.set_interface("vm");
    port.add_macs(fmt::format("02:00:00:00:00:{:02}", guest));
    fleet_.must(command);
    fleet_.world().run_for(10 * kSecond);
  }

  const pb::Chain& at_tap() { return held("tagger-0", last_id())->chain(); }

  pb::ChainSpec spec_ = chain_of("acme", 77);
};

TEST_F(RestoredPorts, N4600_ComeBackAndCanChange) {
  restore();
  EXPECT_EQ(at_tap().ports_size(), 1);
  put(2);
  EXPECT_EQ(at_tap().ports_size(), 2);
  EXPECT_FALSE(at_tap().ports_unconfirmed());
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(RestoredPorts, V504_FollowTapsWhoseServerHasANewName) {
  for (auto& [name, spec] : settings_) {
    if (spec.host() == "server-0") spec.set_host("new");
  }
  restore("new");
  ASSERT_EQ(fleet_.state()->chain(last_id())->ports_size(), 1);
  EXPECT_EQ(fleet_.state()->chain(last_id())->ports(0).server(), "new");
}

TEST_F(RestoredPorts, N4600_ATapKeepsLaterRowsUntilTheClusterHasThemAgain) {
  put(2);
  restore();
  EXPECT_EQ(at_tap().ports_size(), 2);
  EXPECT_THAT(problems(), Contains(HasSubstr("chains that differ")));
  put(2);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(RestoredPorts, N4600_ATapWithAnEmptyDiskDistrustsThemUntilTheChainIsApplied) {
  fleet_.process("tagger-0").kill();
  fleet_.cache("tagger-0").clear();
  restore();
  EXPECT_TRUE(at_tap().ports_unconfirmed());
  fleet_.process("tagger-0").restart();
  fleet_.world().run_for(10 * kSecond);
  EXPECT_TRUE(at_tap().ports_unconfirmed());
  ASSERT_TRUE(apply(spec_));
  EXPECT_FALSE(at_tap().ports_unconfirmed());
}

TEST_F(RestoredPorts, N4605_TheBackupHasTheGuestsOfNames) {
  pb::SavedBindings::Binding& binding = *fleet_.bindings("exit-0").add_bindings();
  binding.set_chain(last_id());
  binding.set_name("out");
  fleet_.world().run_for(10 * kSecond);
  back_up();
  fleet_.process("exit-0").kill();
  fleet_.cache("exit-0").clear();
  restore();
  EXPECT_EQ(fleet_.bindings("exit-0").bindings_size(), 1);
}

using Changeovers = Incarnations;

TEST_F(Changeovers, ALostChainRunsUntilItsTenantHasItAgain) {
  ASSERT_TRUE(apply(chain_of("globex", 77)));
  restore();
  for (const char* tap : {"tagger-0", "exit-0"}) fleet_.process(tap).restart();
  fleet_.world().run_for(10 * kSecond);
  EXPECT_TRUE(held("tagger-0", 3) && held("witness-0", 3) && held("exit-0", 3));
  EXPECT_THAT(problems(), Contains(HasSubstr("add each again: globex/chain-50 (VNI 77)")));
  EXPECT_THAT(apply(chain_of("acme", 77, 1)).error().message, HasSubstr("tenant 'globex'"));

  ASSERT_TRUE(apply(chain_of("globex", 77)));
  EXPECT_TRUE(fleet_.in_step());
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Changeovers, OrHasItAgainOnOtherTaps) {
  ASSERT_TRUE(apply(chain_of("acme", 77)));
  restore();
  ASSERT_TRUE(apply(chain_of("acme", 77, 1)));
  EXPECT_FALSE(held("tagger-0", 3));
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Changeovers, AVniThatWasGivenOutAndUpSinceGoesToNoOtherTenant) {
  ASSERT_TRUE(apply(chain_of("globex", 77)));
  remove("chain-50");
  restore();
  EXPECT_THAT(problems(), IsEmpty());
  EXPECT_THAT(apply(chain_of("acme", 77, 1)).error().message, HasSubstr("tenant 'globex'"));
  EXPECT_TRUE(apply(chain_of("globex", 77)));
}

TEST_F(Changeovers, U26_ATapsBareWordKeepsNoVniFromAChainOnOtherServers) {
  fleet_.process("tagger-0").kill();
  auto cache = parse_message<pb::SyncUpdate>(fleet_.cache("tagger-0"));
  pb::Leftover& forged = *cache->add_leftovers() = pb::Leftover(cache->leftovers(0));
  ASSERT_NE(forged.seal(), 0);
  forged.set_vni(77);
  fleet_.cache("tagger-0") = cache->SerializeAsString();
  restore();
  EXPECT_FALSE(apply(chain_of("globex", 77, 0)));
  EXPECT_TRUE(apply(chain_of("globex", 77, 1)));
}

TEST_F(Changeovers, N2646_ALostChainsTimeIsLostUntilItIsAddedAgain) {
  ASSERT_TRUE(apply(chain_of("globex", 77)));
  restore();
  fleet_.world().run_for(60 * kSecond);
  pb::VerdictFilter period;
  period.set_since(fleet_.process("gateway-0").wall() - 10 * kSecond);
  ASSERT_TRUE(apply(chain_of("globex", 77)));
  const control::Directory& directory = fleet_.agent("gateway-0").directory();
  EXPECT_TRUE(node::tenant::untold_loss(directory, last_id(), period, 0, 0).overlapped);
  period.set_since(period.since() + 60 * kSecond);
  EXPECT_FALSE(node::tenant::untold_loss(directory, last_id(), period, 0, 0).reached);
}

TEST(Changeover, N2649_N2680_KeepsNoChainOfALaterIncarnation) {
  pb::SyncUpdate cache;
  cache.set_incarnation(7);
  cache.add_chains()->mutable_chain()->set_id(1);
  control::Changeover tap("tagger", 3);
  tap.load(cache);
  EXPECT_THAT(cache.chains(), IsEmpty());
  tap.save(cache);
  EXPECT_FALSE(cache.changed_over());
}

TEST_F(Changeovers, N2042_PuttingTapsBackToTheBackupsSettingsCountsAsAChange) {
  pb::ChainSpec later = chain_spec(0, 0);
  later.set_egress_address("elsewhere:4789");
  ASSERT_TRUE(apply(later));
  restore();
  pb::ControlCommand dry;
  dry.mutable_apply()->set_dry_run(true);
  for (const int number : {0, 1}) *dry.mutable_apply()->add_chains() = chain_spec(number, number);
  const auto tried = fleet_.submit(dry);
  EXPECT_EQ(tried->unchanged(), 1);
  EXPECT_EQ(tried->differences_size(), 1);
  EXPECT_EQ(apply(chain_spec(0, 0))->changed(), 1);
  EXPECT_EQ(apply(chain_spec(0, 0))->unchanged(), 1);
}

TEST_F(Changeovers, ATapThatComesLateGivesItsVniToNoOtherTenant) {
  ASSERT_TRUE(apply(chain_of("globex", 77)));
  restore("server-0");
  ASSERT_TRUE(apply(chain_of("acme", 77)));
  bring_over("server-0");
  for (const char* tap : {"tagger-0", "witness-0", "exit-0"})
    EXPECT_TRUE(held(tap, 3) && !held(tap, last_id()));
  EXPECT_THAT(problems(), Contains(HasSubstr("apply or remove each: acme/chain-50")));
}

TEST_F(Changeovers, AChainThatWasRemovedSinceComesBackOnlyIfItIsApplied) {
  remove("chain-0");
  restore();
  fleet_.rotate_key("chain-0");
  fleet_.process("tagger-0").restart();
  fleet_.world().run_for(10 * kSecond);
  EXPECT_FALSE(held("tagger-0", 1) || held("exit-0", 1));
  EXPECT_THAT(problems(), Contains(HasSubstr("apply or remove each: acme/chain-0")));
  ASSERT_TRUE(apply(chain_spec(0, 0)));
  EXPECT_TRUE(fleet_.in_step());
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Changeovers, OrIsRemovedAgain) {
  remove("chain-0");
  restore();
  remove("chain-0");
  EXPECT_TRUE(fleet_.state()->chain(1)->retired());
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Changeovers, ARestoreUndoesNoChangeOfAChainAtItsTaps) {
  pb::ChainSpec changed = chain_spec(0, 0);
  changed.mutable_functions(0)->set_may_drop(true);
  ASSERT_TRUE(apply(changed));
  restore();
  EXPECT_TRUE(held("witness-0", 1)->chain().functions(0).may_drop());
  EXPECT_THAT(problems(), Contains(HasSubstr("apply or remove each: acme/chain-0")));
  ASSERT_TRUE(apply(changed));
  EXPECT_TRUE(fleet_.in_step());
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(Changeovers, NorTheRenewalOfAChainOnItsOwnVni) {
  remove("chain-0");
  ASSERT_TRUE(apply(chain_spec(0, 0)));
  restore();
  EXPECT_TRUE(held("tagger-0", 3) && held("witness-0", 3) && held("exit-0", 3));
  EXPECT_FALSE(held("tagger-0", 1) || held("witness-0", 1) || held("exit-0", 1));
}

TEST_F(Changeovers, ATapWithAnEmptyDiskTakesWhatItIsGiven) {
  fleet_.process("exit-0").kill();
  fleet_.cache("exit-0").clear();
  restore();
  EXPECT_TRUE(fleet_.in_step());
}

TEST_F(Changeovers, ATapIsSafeToStopOnlyOnceItHasSaidThatItRunsNoLostChain) {
  remove("chain-1");
  back_up();
  pb::ChainSpec later = chain_of("acme", 77, 1);
  later.clear_functions();
  ASSERT_TRUE(apply(later));
  restore("server-1");
  for (const char* tap : {"witness-1", "exit-1"}) fleet_.drain(tap);
  EXPECT_FALSE(fleet_.status_of("witness-1").safe_to_stop());
  bring_over("server-1");
  for (const std::string& node : fleet_.nodes_on("server-1")) fleet_.process(node).pause();
  fleet_.process(fleet_.leader()).restart();
  fleet_.world().run_for(5 * kSecond);
  EXPECT_TRUE(fleet_.status_of("witness-1").safe_to_stop());
  EXPECT_FALSE(fleet_.status_of("exit-1").safe_to_stop());
}

using Rollbacks = Incarnations;

TEST_F(Rollbacks, RaiseAnAlarmThatStaysAndTakeNoChainFromATap) {
  std::map<std::string, sim::Disk::Image> copies;
  for (const std::string& name : fleet_.ledgers()) copies.emplace(name, fleet_.process(name).disk().image());
  ASSERT_TRUE(apply(chain_of("acme", 77)));
  for (const auto& [name, image] : copies) {
    fleet_.process(name).kill();
    fleet_.process(name).disk().restore(image);
  }
  for (const std::string& name : fleet_.ledgers()) fleet_.process(name).start();
  fleet_.world().run_for(10 * kSecond);
  for (int i = 0; i < 20; ++i) fleet_.rotate_key("chain-0");
  fleet_.world().run_for(10 * kSecond);
  EXPECT_THAT(problems(), Contains(HasSubstr("restore --in-place")));
  EXPECT_TRUE(fleet_.agent("gateway-0").directory().went_back());
  EXPECT_TRUE(held("tagger-0", 3));

  back_up();
  restore();
  EXPECT_FALSE(fleet_.agent("gateway-0").directory().went_back());
  EXPECT_TRUE(held("tagger-0", 3));
}

TEST_F(Rollbacks, AreProvedOnlyByAMarkOfThisIncarnation) {
  const pb::Mark earlier = control::mark_of(*fleet_.state());
  control::ClusterState backed_up;
  ASSERT_TRUE(backed_up.load(backup_.at(0)));
  fleet_.rotate_key("chain-0");
  pb::Mark later = control::mark_of(*fleet_.state());
  EXPECT_TRUE(control::is_ahead(backed_up, later));
  EXPECT_FALSE(control::is_ahead(backed_up, earlier));
  later.set_revision(later.revision() + 1);
  EXPECT_FALSE(control::is_ahead(backed_up, later));
  restore();
  EXPECT_FALSE(control::is_ahead(backed_up, control::mark_of(*fleet_.state())));
}

TEST_F(Incarnations, H1112_EraseByNoRetentionTimeUntilItIsSetAgain) {
  const auto set = [&](const std::string& tenant) {
    pb::ControlCommand command;
    command.mutable_retention()->set_tenant(tenant);
    command.mutable_retention()->set_retention(kSecond);
    fleet_.must(command);
    fleet_.world().run_for(3 * kSecond);
  };
  const auto ordered = [&] {
    const control::Directory& orders = fleet_.agent("ledger-0").directory();
    return std::pair(orders.retention(), orders.tenants().at("acme").retention());
  };
  set("");
  set("acme");
  back_up();
  restore();
  EXPECT_THAT(ordered(), testing::Pair(0, 0));
  EXPECT_THAT(problems(),
              testing::ElementsAre(HasSubstr("`retention`: the cluster, history, tenant 'acme'")));
  set("");
  EXPECT_THAT(ordered(), testing::Pair(kSecond, 0));
  set("acme");
  EXPECT_THAT(ordered(), testing::Pair(kSecond, kSecond));
  EXPECT_THAT(problems(), testing::ElementsAre(testing::EndsWith("`retention`: history")));
}

TEST_F(Incarnations, N2364_EraseNoHistoryUntilItsOwnTimeIsSetAgain) {
  pb::ControlCommand tenants;
  tenants.mutable_retention()->set_tenant("acme");
  tenants.mutable_retention()->set_retention(kSecond);
  pb::ControlCommand history;
  history.mutable_retention()->set_history(kSecond);
  const auto ordered_after = [&](const pb::ControlCommand& command) {
    fleet_.must(command);
    fleet_.world().run_for(3 * kSecond);
    return fleet_.agent("ledger-0").directory().history();
  };
  fleet_.must(tenants);
  EXPECT_EQ(ordered_after(history), kSecond);
  back_up();
  restore();
  EXPECT_EQ(ordered_after(tenants), 0);
  EXPECT_EQ(ordered_after(history), kSecond);
  EXPECT_THAT(problems(), IsEmpty());
}

// Two restores of one backup with no set-up folder draw their ids apart only by chance. Here they draw alike.
TEST_F(Incarnations, N1034_ATapTakesNoChainForAnotherThatHadItsId) {
  restore();
  ASSERT_TRUE(apply(chain_of("acme", 500)));
  const pb::ChainRecord first = *held("tagger-0", last_id());
  EXPECT_EQ(first.chain().incarnation(), restore_.stamp());

  control::Changeover changeover("tagger-0", restore_.stamp() + 1);
  pb::SyncUpdate cache;
  cache.set_incarnation(restore_.stamp());
  *cache.add_chains() = first;
  changeover.load(cache);
  control::Directory directory;
  directory.apply(cache);
  pb::SyncUpdate update;
  update.mutable_keep()->add_ids(first.chain().id());
  pb::Chain& second = *(*update.add_chains() = first).mutable_chain();
  second.set_incarnation(restore_.stamp() + 1);
  second.set_vni(501);
  changeover.sift(update, directory);
  EXPECT_THAT(update.chains(), IsEmpty());
}

TEST_F(Incarnations, N2040_RemovingAChainAgainLeavesTheLostOneWithItsVniRunning) {
  const pb::Chain former = fleet_.state()->chain(1)->chain();
  remove(former.name());
  ASSERT_TRUE(apply(chain_of("acme", former.vni())));
  const ChainId lost = last_id();
  restore();
  remove(former.name());
  EXPECT_NE(held("tagger-0", lost), nullptr);
  EXPECT_TRUE(fleet_.state()->chain(1)->tap_lost());
  EXPECT_THAT(problems(), testing::ElementsAre(HasSubstr("add each again")));
}

TEST_F(Incarnations, N2053_TellTapsOfARemovalThatTheyHadNotHeard) {
  for (const std::string& node : fleet_.nodes_on("server-0")) fleet_.process(node).kill();
  remove(fleet_.state()->chain(1)->chain().name());
  back_up();
  restore();
  EXPECT_EQ(held("tagger-0", 1), nullptr);
  EXPECT_THAT(problems(), IsEmpty());
}

}  // namespace
}  // namespace cw::fleet
