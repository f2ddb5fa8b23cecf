#include "control/upgrade.h"

#include "control/commands.h"
#include "control/machine.h"
#include "raft/saved_state.h"
#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

using control::ClusterState;

// Enough chains that their restatement takes several pages.
class Upgrade : public testing::Test {
 protected:
  using Rewrite = std::function<void(ClusterState&, const std::string& ledger)>;

  // Stops the ledger nodes, gives their states the earlier release's form, and starts them again.
  void upgrade_from(const Rewrite& rewrite) {
    for (const std::string& name : fleet_.ledgers()) {
      sim::Process& process = fleet_.process(name);
      ASSERT_TRUE(process.disk().sync());
      process.kill();
      raft::SavedState saved(process.disk(), 0);
      ClusterState state;
      ASSERT_TRUE(saved.load() && state.load(saved.view()));
      pb::ClusterSettings settings = state.settings();
      settings.clear_edition();
      state.put(settings);
      rewrite(state, name);
      raft::Batch changes = saved.new_changes();
      state.flush(changes);
      changes.erase_range("v", "x");
      ASSERT_TRUE(process.disk().write(changes) && process.disk().sync());
    }
    for (const std::string& name : fleet_.ledgers()) fleet_.process(name).start();
  }

  // Chain 0 was on its way to these settings.
  void upgrade_during(const pb::ChainSpec& wanted, const std::vector<std::string>& departed = {}) {
    upgrade_from([&](ClusterState& state, const std::string&) {
      pb::Rollout rollout;
      *rollout.mutable_next() = *control::resolve(wanted, control::nodes_of(state));
      rollout.mutable_departed()->Assign(departed.begin(), departed.end());
      pb::ChainRecord record = *state.chain(1);
      record.set_last_version(2);
      record.MergeFromString(rollout.SerializeAsString());
      state.put(record);
    });
    ASSERT_LT(fleet_.time_until_in_step(30 * kSecond), kForever);
  }

  static pb::ChainSpec through_another_witness() {
    pb::ChainSpec spec = chain_spec(0, 0);
    spec.mutable_functions(0)->set_witness("witness-1");
    return spec;
  }

  std::map<std::string, std::string> rows_on(const std::string& ledger) {
    std::map<std::string, std::string> rows;
    EXPECT_TRUE(
        control::machine_on(fleet_.ledger(ledger).host())->saved().scan("", "", [&](auto key, auto value) {
          return rows.emplace(key, value).second;
        }));
    return rows;
  }

  Started fleet_{{}, 2500};
};

TEST_F(Upgrade, ReplicasThatDifferComeToAgreeThoughTheirLeaderDiesMidway) {
  upgrade_from([](ClusterState& state, const std::string& ledger) {
    pb::TenantRecord tenant;
    tenant.set_name("only on " + ledger);
    state.put(tenant);
  });
  const auto is_midway = [&] {
    const std::string leader = fleet_.leader();
    return !leader.empty() &&
           control::machine_on(fleet_.ledger(leader).host())->saved().get("~#")->has_value();
  };
  ASSERT_TRUE(fleet_.world().run_until(is_midway, 20 * kSecond));
  sim::Process& first = fleet_.process(fleet_.leader());
  first.kill();
  fleet_.world().run_for(5 * kSecond);
  first.start();
  fleet_.world().run_for(10 * kSecond);

  EXPECT_TRUE(fleet_.in_step());
  EXPECT_EQ(fleet_.state()->tenants().size(), 2);
  EXPECT_THAT(fleet_.state()->owner_of_vni(2500), testing::Pointee(testing::Eq("acme")));
  const auto rows = rows_on(fleet_.leader());
  EXPECT_EQ(rows.lower_bound("~"), rows.end());
  for (const std::string& ledger : fleet_.ledgers()) EXPECT_TRUE(rows_on(ledger) == rows) << ledger;
}

TEST_F(Upgrade, H1107_TheKeyOfSessionsThatEarlierBackupsHaveIsReplaced) {
  const std::string leaked(32, 'k');
  upgrade_from([&](ClusterState& state, const std::string&) {
    pb::TenantRecord tenant = *state.tenant("acme");
    tenant.mutable_sign_in()->set_session_key(leaked);
    state.put(tenant);
  });
  ASSERT_LT(fleet_.time_until_in_step(30 * kSecond), kForever);
  const std::string& key = fleet_.state()->tenant("acme")->sign_in().session_key();
  EXPECT_EQ(key.size(), leaked.size());
  EXPECT_NE(key, leaked);
}

TEST_F(Upgrade, N915_IsNotCompleteWhileAnInlineChainHasAVniThatWasAnothers) {
  upgrade_from([](ClusterState& state, const std::string&) {
    pb::ChainRecord first = *state.chain(1);
    pb::ChainRecord second = first;
    first.mutable_chain()->set_removed(true);
    first.set_retired(true);
    state.put(first);
    second.mutable_chain()->set_id(state.next_chain_id());
    second.mutable_chain()->set_tenant("bolt");
    state.put(second);
    pb::TenantRecord tenant;
    tenant.set_name("bolt");
    state.put(tenant);
  });
  ASSERT_LT(fleet_.time_until_in_step(30 * kSecond), kForever);
  fleet_.world().run_for(10 * kSecond);
  EXPECT_THAT(fleet_.status()->problems(), testing::ElementsAre(testing::EndsWith(": bolt/chain-0 (VNI 1)")));
  pb::ControlCommand command;
  command.mutable_remove_chain()->set_name("chain-0");
  fleet_.must(command);
  fleet_.world().run_for(40 * kSecond);
  EXPECT_EQ(fleet_.status()->health(), "healthy");
  pb::ChainSpec again = chain_spec(0, 0);
  again.set_tenant("bolt");
  EXPECT_FALSE(fleet_.apply(again));
  EXPECT_TRUE(fleet_.apply(watched(again)));
}

void give_bolt_a_freed_chain(ClusterState& state) {
  pb::TenantRecord tenant;
  tenant.set_name("bolt");
  tenant.mutable_last_freed()->set_revision(1);
  state.put(tenant);
}

TEST_F(Upgrade, N915_NorIfAnotherTenantsChainWasFreed) {
  upgrade_from([](ClusterState& state, const std::string&) { give_bolt_a_freed_chain(state); });
  fleet_.world().run_for(30 * kSecond);
  EXPECT_THAT(fleet_.status()->problems(),
              testing::ElementsAre(testing::HasSubstr("VNI: acme/chain-0 (VNI 1)")));
}

TEST_F(Upgrade, N915_NamesNoChainIfPathsWereAlwaysFixed) {
  upgrade_from([](ClusterState& state, const std::string&) {
    give_bolt_a_freed_chain(state);
    pb::ClusterSettings settings = state.settings();
    settings.set_edition(control::kEditionOfFixedPaths);
    state.put(settings);
  });
  fleet_.world().run_for(30 * kSecond);
  EXPECT_EQ(fleet_.state()->settings().edition(), kFirstRollingEdition);
  EXPECT_THAT(fleet_.status()->problems(), testing::IsEmpty());
}

TEST_F(Upgrade, N915_NorAnewIfTheLastUpgradeHasLookedAlready) {
  upgrade_from([](ClusterState& state, const std::string&) {
    give_bolt_a_freed_chain(state);
    state.leap_to(200'000);
    pb::ChainRecord first = *state.chain(1);
    first.mutable_history(0)->clear_by();
    state.put(first);
    pb::ClusterSettings settings = state.settings();
    settings.set_edition(control::kEditionOfSealedVnis);
    state.put(settings);
  });
  fleet_.world().run_for(30 * kSecond);
  EXPECT_THAT(fleet_.status()->problems(), testing::IsEmpty());
}

TEST_F(Upgrade, N915_NamesOnlyOtherTenantsChainsIfOneHasChangedItsVni) {
  upgrade_from([](ClusterState& state, const std::string&) {
    pb::ChainRecord first = *state.chain(1);
    pb::ChainRecord second = first;
    first.add_history()->set_what("vni set to 1");
    state.put(first);
    second.mutable_chain()->set_id(state.next_chain_id());
    second.mutable_chain()->set_tenant("bolt");
    second.mutable_chain()->set_vni(9000);
    state.put(second);
  });
  fleet_.world().run_for(30 * kSecond);
  EXPECT_THAT(fleet_.status()->problems(),
              testing::ElementsAre(testing::EndsWith("VNI: bolt/chain-0 (VNI 9000)")));
}

TEST_F(Upgrade, N915_OrHasLostPartOfItsHistory) {
  upgrade_from([](ClusterState& state, const std::string&) {
    pb::ChainRecord other = *state.chain(1);
    other.mutable_chain()->set_tenant("bolt");
    while (other.history_size() < 64) other.add_history()->set_what("key rotated");
    state.put(other);
  });
  fleet_.world().run_for(30 * kSecond);
  EXPECT_THAT(fleet_.status()->problems(),
              testing::ElementsAre(testing::HasSubstr("VNI: acme/chain-1 (VNI 2)")));
}

TEST_F(Upgrade, N2840_MakesNoSpareOfAnEdgeWhoseTapsWereRemoved) {
  upgrade_from([](ClusterState& state, const std::string&) {
    pb::NodeRecord verifier;
    *verifier.mutable_spec() = node_spec(pb::NodeSpec::VERIFIER, 9, "server-9");
    state.put(verifier);
    pb::Expulsion removed;
    removed.set_name("tagger-9");
    state.put(removed);
  });
  fleet_.world().run_for(30 * kSecond);
  const ClusterState& state = *fleet_.state();
  EXPECT_TRUE(state.is_edge(state.work("verifier-9").host));
}

TEST_F(Upgrade, N2840_KeepsASpareIfNoNodeWasRemoved) {
  upgrade_from([](ClusterState& state, const std::string&) {
    pb::NodeRecord verifier;
    *verifier.mutable_spec() = node_spec(pb::NodeSpec::VERIFIER, 9, "server-9");
    state.put(verifier);
  });
  fleet_.world().run_for(30 * kSecond);
  const ClusterState& state = *fleet_.state();
  EXPECT_FALSE(state.is_edge(state.work("verifier-9").host));
}

// A replica that replays the last upgrade must await this one, as do those that applied it then.
TEST(Restatement, OfAnEarlierEditionLeadsOnlyToThat) {
  ClusterState state;
  pb::ClusterSettings settings;
  settings.set_replicas(3);
  state.put(settings);
  pb::ControlCommand command;
  control::stamp(command, 0, [] { return 1; });
  command.set_edition(kFirstRollingEdition - 1);
  pb::ControlResult unused;
  control::migrate({state, command, unused});
  EXPECT_EQ(state.settings().edition(), kFirstRollingEdition - 1);
  EXPECT_TRUE(control::awaits_upgrade(state));
}

TEST_F(Upgrade, N2840_MakesNoSpareOfAnEdgeWhoseTapsHadMoved) {
  upgrade_from([](ClusterState& state, const std::string&) {
    pb::NodeRecord verifier;
    *verifier.mutable_spec() = node_spec(pb::NodeSpec::VERIFIER, 9, "server-9");
    state.put(verifier);
    pb::NodeRecord moved = *state.node("tagger-0");
    moved.mutable_past()->add_machines()->set_server("server-9");
    state.put(moved);
  });
  fleet_.world().run_for(30 * kSecond);
  const ClusterState& state = *fleet_.state();
  EXPECT_TRUE(state.is_edge(state.work("verifier-9").host));
}

TEST_F(Upgrade, AChangeThatAwaitedANewInlineTapIsWithdrawn) {
  upgrade_during(through_another_witness());
  EXPECT_EQ(fleet_.held_by("tagger-0")->functions(0).witness().node(), "witness-0");
  EXPECT_EQ(fleet_.held_by("tagger-0")->version(), 3);
  EXPECT_EQ(fleet_.state()->chain(1)->history().rbegin()->what(), "a change was withdrawn");
}

TEST_F(Upgrade, OneThatHadTakenAWitnessOutToPutItBackIsFinished) {
  upgrade_during(through_another_witness(), {"witness-1"});
  EXPECT_EQ(fleet_.held_by("tagger-0")->functions(0).witness().node(), "witness-1");
}

TEST_F(Upgrade, SoIsOneInTheKernel) {
  upgrade_during(watched(through_another_witness()));
  EXPECT_NE(fleet_.held_by("witness-1"), nullptr);
  EXPECT_EQ(fleet_.held_by("witness-0"), nullptr);
}

}  // namespace
}  // namespace cw::fleet
