#include <gtest/gtest-spi.h>

#include "control/token.h"
#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

class Rollout : public testing::Test {
 protected:
  const pb::Chain* held_by(const std::string& node) { return fleet_.held_by(node); }
  std::string route() { return fleet_.route(); }
  void apply(std::initializer_list<const char*> witnesses, const char* exit = "exit-0") {
    fleet_.set_path(witnesses, exit);
  }

  bool verifier_expects_old_packets() {
    const std::string& verifier = fleet_.state()->chain(1)->verifier();
    return control::old_path_open(*fleet_.agent(verifier).directory().find_chain(1));
  }

  // Looks after every event.
  bool loses_packets_within(Nanos time) {
    return fleet_.world().run_until([&] { return route() == "lost"; }, time);
  }

  Result<pb::ControlResult> change(int chain, const std::function<void(pb::ChainSpec&)>& edit) {
    pb::ControlCommand command;
    edit(*command.mutable_apply()->add_chains() = chain_spec(chain, 0));
    return fleet_.submit(command);
  }

  bool another_chain_gets_the_vni() {
    return static_cast<bool>(change(7, [](pb::ChainSpec& spec) { spec.set_vni(chain_spec(0, 0).vni()); }));
  }

  // Gives the tenant a chain whose tagger watches this point.
  Result<pb::ControlResult> watch(const std::string& tenant, const std::string& point,
                                  const std::string& tagger = "tagger-0") {
    pb::ControlCommand command;
    pb::TenantSpec& owner = *command.mutable_apply()->add_tenants();
    owner.set_name(tenant);
    owner.set_token_hash(control::hash_token(tenant));
    pb::ChainSpec& spec = *command.mutable_apply()->add_chains() = chain_spec(tenant == "acme" ? 0 : 7, 0);
    spec.set_tenant(tenant);
    spec.set_tagger(tagger);
    spec.add_tagger_at(point);
    return fleet_.submit(command);
  }

  void isolate(const std::string& node) { fleet_.world().network().isolate(fleet_.process(node).address()); }
  void heal() { fleet_.world().network().heal(); }

  Started fleet_{{}, 1};
};

TEST_F(Rollout, NewWitnessAndExitLearnBeforeTheHopsThatSendToThem) {
  isolate("witness-1");
  isolate("exit-2");
  apply({"witness-1", "witness-0", "witness-2"}, "exit-2");
  ASSERT_FALSE(loses_packets_within(20 * kSecond));
  EXPECT_EQ(route(), "witness-0 exit-0 ");
  heal();
  fleet_.world().run_for(8 * kSecond);
  EXPECT_EQ(route(), "witness-1 witness-0 witness-2 exit-2 ");
  EXPECT_TRUE(fleet_.in_step());
}

TEST_F(Rollout, InsertionTakesAFractionOfASecond) {
  apply({"witness-0", "witness-1"});
  ASSERT_FALSE(loses_packets_within(200 * kMillisecond));
  EXPECT_EQ(route(), "witness-0 witness-1 exit-0 ");
  EXPECT_EQ(held_by("tagger-0")->version(), 2);
  EXPECT_EQ(fleet_.chain_events("witness-1"), 1);
}

TEST_F(Rollout, RemovedWitnessStaysUntilTheHopBeforeHasLearnedThoughItRestarts) {
  isolate("tagger-0");
  apply({});
  ASSERT_FALSE(loses_packets_within(20 * kSecond));
  fleet_.process("witness-0").restart();
  ASSERT_FALSE(loses_packets_within(20 * kSecond));
  heal();
  ASSERT_FALSE(loses_packets_within(8 * kSecond));
  EXPECT_EQ(route(), "exit-0 ");
  EXPECT_EQ(held_by("witness-0"), nullptr);
}

TEST_F(Rollout, OldPathStaysOpenUntilAPausedWitnessHasAnsweredAndLingered) {
  fleet_.process("witness-0").pause();
  apply({});
  fleet_.world().run_for(60 * kSecond);
  EXPECT_TRUE(verifier_expects_old_packets());
  fleet_.process("witness-0").resume();
  fleet_.world().run_for(control::kLingering);
  EXPECT_TRUE(verifier_expects_old_packets());
  fleet_.world().run_for(8 * kSecond);
  EXPECT_FALSE(verifier_expects_old_packets());
}

// The paused witness has missed both changes, so it sends to the exit, past the hop that it last fed.
TEST_F(Rollout, AHopIsOriginalOnlyIfEveryVersionHasHadIt) {
  const auto original_hops_after = [&](std::initializer_list<const char*> witnesses) {
    EXPECT_TRUE(change(0, [&](pb::ChainSpec& spec) {
      pb::FunctionSpec function = spec.functions(0);
      spec.clear_functions();
      for (const char* witness : witnesses) {
        function.set_name(witness);
        function.set_witness(witness);
        *spec.add_functions() = function;
      }
    }));
    fleet_.world().run_for(20 * kSecond);
    return held_by(fleet_.state()->chain(1)->verifier())->original_hops();
  };
  fleet_.process("witness-0").pause();
  EXPECT_EQ(fleet_.state()->chain(1)->chain().original_hops(), 0b111);
  EXPECT_EQ(original_hops_after({"witness-0", "witness-1"}), 0b00011);
  EXPECT_EQ(original_hops_after({"witness-2", "witness-0", "witness-1"}), 0b0001000);
  EXPECT_EQ(original_hops_after({"witness-2", "witness-1"}), 0);
  fleet_.process("witness-0").resume();
  EXPECT_EQ(original_hops_after({"witness-0"}), 0);
}

TEST_F(Rollout, OldPathTakesItsStepsWhileAnotherChangeWaits) {
  fleet_.process("witness-1").pause();
  fleet_.process("witness-0").pause();
  fleet_.process("tagger-0").pause();
  apply({});
  apply({"witness-1"});
  fleet_.process("tagger-0").resume();
  ASSERT_FALSE(loses_packets_within(20 * kSecond));
  fleet_.process("witness-0").resume();
  fleet_.world().run_for(control::kLingering);
  EXPECT_TRUE(verifier_expects_old_packets());
  fleet_.world().run_for(8 * kSecond);
  EXPECT_FALSE(verifier_expects_old_packets());
  EXPECT_EQ(route(), "exit-0 ");
  fleet_.process("witness-1").resume();
  ASSERT_FALSE(loses_packets_within(8 * kSecond));
  EXPECT_EQ(route(), "witness-1 exit-0 ");
}

TEST_F(Rollout, RemovingADeadWitnessClosesTheOldPath) {
  fleet_.process("witness-0").kill();
  apply({});
  fleet_.world().run_for(20 * kSecond);
  EXPECT_TRUE(verifier_expects_old_packets());
  pb::ControlCommand command;
  command.set_remove_node("witness-0");
  fleet_.must(command);
  fleet_.world().run_for(5 * kSecond);
  EXPECT_FALSE(verifier_expects_old_packets());
}

TEST_F(Rollout, ChangeThatWaitsSurvivesANewKeyAndANewLeader) {
  isolate("witness-1");
  apply({"witness-0", "witness-1"});
  const std::string old_key = held_by("tagger-0")->key();
  fleet_.rotate_key("chain-0");
  ASSERT_FALSE(loses_packets_within(kSecond));
  EXPECT_NE(held_by("tagger-0")->key(), old_key);
  fleet_.process(fleet_.leader()).restart();
  heal();
  ASSERT_FALSE(loses_packets_within(15 * kSecond));
  EXPECT_EQ(route(), "witness-0 witness-1 exit-0 ");
  EXPECT_EQ(held_by("witness-1")->SerializeAsString(), held_by("tagger-0")->SerializeAsString());
}

TEST_F(Rollout, ChangeThatWaitsCanBeReplacedOrTakenBack) {
  apply({"witness-0"});
  isolate("witness-1");
  apply({"witness-0", "witness-2", "witness-1"});
  ASSERT_FALSE(loses_packets_within(kSecond));
  apply({"witness-0", "witness-2"});
  ASSERT_FALSE(loses_packets_within(kSecond));
  EXPECT_EQ(route(), "witness-0 witness-2 exit-0 ");

  const int events = fleet_.chain_events("tagger-0");
  apply({"witness-1"});
  apply({"witness-0", "witness-2"});
  heal();
  ASSERT_FALSE(loses_packets_within(10 * kSecond));
  EXPECT_EQ(fleet_.chain_events("tagger-0"), events);
  EXPECT_TRUE(fleet_.in_step());
}

TEST_F(Rollout, NoCutAtAnyMomentOfAReorderingMakesALoop) {
  const auto settle = [&](const std::string& wanted) {
    heal();
    ASSERT_FALSE(loses_packets_within(20 * kSecond));
    ASSERT_EQ(route(), wanted);
  };
  for (const char* cut : {"tagger-0", "witness-0", "witness-1", "witness-2"}) {
    for (Nanos moment = 0; moment < 600 * kMillisecond; moment += 70 * kMillisecond) {
      apply({"witness-0", "witness-1", "witness-2"});
      settle("witness-0 witness-1 witness-2 exit-0 ");
      if (moment == 0) isolate(cut);
      apply({"witness-2", "witness-1", "witness-0"});
      ASSERT_FALSE(loses_packets_within(moment));
      isolate(cut);
      ASSERT_FALSE(loses_packets_within(10 * kSecond)) << cut << " " << moment;
      if (moment == 0) {
        EXPECT_EQ(route(), "witness-0 witness-1 witness-2 exit-0 ");
      }
      settle("witness-2 witness-1 witness-0 exit-0 ");
    }
  }
}

TEST_F(Rollout, AWitnessRejoinsElsewhereOnlyOnceNoHopSendsToIt) {
  apply({"witness-0", "witness-1"});
  ASSERT_FALSE(loses_packets_within(10 * kSecond));
  isolate("witness-0");
  apply({"witness-0"});
  apply({"witness-1", "witness-0"});
  ASSERT_FALSE(loses_packets_within(10 * kSecond));
  heal();
  ASSERT_FALSE(loses_packets_within(15 * kSecond));
  EXPECT_EQ(route(), "witness-1 witness-0 exit-0 ");
}

TEST_F(Rollout, TheOldTaggerServesUntilTheNewOneHasConfirmed) {
  fleet_.process("tagger-1").kill();
  const auto result = change(0, [](pb::ChainSpec& spec) { spec.set_tagger("tagger-1"); });
  EXPECT_EQ(result->waiting_size(), 1);
  fleet_.world().run_for(20 * kSecond);
  EXPECT_NE(held_by("tagger-0"), nullptr);
  fleet_.process("tagger-1").start();
  fleet_.world().run_for(10 * kSecond);
  EXPECT_EQ(held_by("tagger-0"), nullptr);
  EXPECT_NE(held_by("tagger-1"), nullptr);
}

TEST_F(Rollout, ANewExitLearnsOnlyWhenNothingElseHoldsTheChangeUp) {
  isolate("witness-1");
  apply({"witness-1"}, "exit-2");
  ASSERT_FALSE(loses_packets_within(20 * kSecond));
  EXPECT_EQ(held_by("exit-2"), nullptr);
  heal();
  ASSERT_TRUE(fleet_.world().run_until([&] { return held_by("exit-2") != nullptr; }, 8 * kSecond));
  isolate("witness-1");
  ASSERT_FALSE(loses_packets_within(kSecond));
  EXPECT_EQ(route(), "witness-1 exit-2 ");
}

TEST_F(Rollout, OldPathClosesThoughAWitnessFallsSilentAfterConfirming) {
  apply({});
  fleet_.world().run_for(kSecond);
  isolate("witness-0");
  EXPECT_TRUE(verifier_expects_old_packets());
  fleet_.world().run_for(control::kLingering + control::kLastLink + kSecond);
  EXPECT_FALSE(verifier_expects_old_packets());
}

TEST_F(Rollout, AWitnessIsNotSafeToStopWhileItLingers) {
  fleet_.drain("witness-0");
  apply({});
  EXPECT_FALSE(fleet_.becomes_safe("witness-0", control::kLingering));
  EXPECT_TRUE(fleet_.becomes_safe("witness-0", 5 * kSecond));
}

TEST_F(Rollout, NorIsAnExitToWhichThatWitnessSends) {
  fleet_.drain("exit-0");
  apply({}, "exit-1");
  EXPECT_FALSE(fleet_.becomes_safe("exit-0", control::kLingering));
  EXPECT_TRUE(fleet_.becomes_safe("exit-0", 5 * kSecond));
}

TEST_F(Rollout, ADeadExitThatIsReplacedKeepsNoPathOpen) {
  fleet_.process("exit-0").kill();
  apply({"witness-0"}, "exit-1");
  fleet_.world().run_for(8 * kSecond);
  EXPECT_FALSE(verifier_expects_old_packets());
}

TEST_F(Rollout, AChangedVniIsFreeOnlyOnceEveryTapHasHeard) {
  isolate("exit-0");
  ASSERT_TRUE(change(0, [](pb::ChainSpec& spec) { spec.set_vni(9000); }));
  fleet_.world().run_for(30 * kSecond);
  EXPECT_FALSE(another_chain_gets_the_vni());
  heal();
  fleet_.world().run_for(15 * kSecond);
  EXPECT_TRUE(another_chain_gets_the_vni());
}

TEST_F(Rollout, ATapConfirmsOnlyWhatItHasSaved) {
  fleet_.set_disk_full("exit-0", true);
  ASSERT_TRUE(change(0, [](pb::ChainSpec& spec) { spec.set_vni(9000); }));
  fleet_.world().run_for(30 * kSecond);
  EXPECT_EQ(held_by("exit-0")->vni(), 9000);
  EXPECT_FALSE(another_chain_gets_the_vni());
  EXPECT_THAT(fleet_.status()->problems(), testing::ElementsAre("nodes whose disks are full: exit-0"));
  fleet_.set_disk_full("exit-0", false);
  fleet_.world().run_for(control::kLingering + 1500 * kMillisecond);
  EXPECT_EQ(fleet_.status()->health(), "healthy");
  EXPECT_TRUE(another_chain_gets_the_vni());
}

TEST_F(Rollout, Open_K84_AChangeOfVniLosesNoPacket) {
  isolate("exit-0");
  ASSERT_TRUE(change(0, [](pb::ChainSpec& spec) { spec.set_vni(9000); }));
  fleet_.world().run_for(kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(held_by("tagger-0")->vni(), held_by("exit-0")->vni()), "");
}

TEST_F(Rollout, ARemovedChainsVniIsFreeOnlyOnceEveryTapHasHeardOrIsGone) {
  isolate("witness-0");
  pb::ControlCommand command;
  command.mutable_remove_chain()->set_name("chain-0");
  fleet_.must(command);
  fleet_.world().run_for(30 * kSecond);
  ASSERT_TRUE(fleet_.state()->chain(1)->retired());
  const auto takes_it = [&] {
    return static_cast<bool>(change(7, [](pb::ChainSpec& spec) {
      spec.set_vni(chain_spec(0, 0).vni());
      spec.clear_functions();
    }));
  };
  EXPECT_FALSE(takes_it());
  command.set_expel_node("witness-0");
  fleet_.must(command);
  fleet_.world().run_for(kSecond);
  EXPECT_TRUE(takes_it());
}

TEST_F(Rollout, APlainPointGoesToAnotherTenantOnlyOnceItsTapHasHeard) {
  ASSERT_TRUE(watch("acme", "eth0:rx"));
  EXPECT_THAT(watch("other", "eth0:rx").error().message, testing::HasSubstr("belongs to chain 'chain-0'"));
  fleet_.world().run_for(kSecond);
  isolate("tagger-0");
  ASSERT_TRUE(watch("acme", "eth1:rx"));
  fleet_.world().run_for(30 * kSecond);
  for (const char* point : {"eth0:rx", "eth0:rx:4789"})
    EXPECT_THAT(watch("other", point).error().message, testing::HasSubstr("after tap 'tagger-0' has heard"));
  heal();
  fleet_.world().run_for(15 * kSecond);
  EXPECT_TRUE(watch("other", "eth0:rx"));
}

TEST_F(Rollout, ARemovedChainsPointIsKeptFromEveryTapOfItsServerAlone) {
  fleet_.add(node_spec(pb::NodeSpec::TAGGER, 9, "server-0"));
  pb::ControlCommand command;
  pb::ChainSpec& spec = *command.mutable_apply()->add_chains() = chain_spec(0, 0);
  spec.add_exit_at("eth0:rx");
  spec.clear_functions();
  fleet_.must(command);
  fleet_.world().run_for(8 * kSecond);
  isolate("exit-0");
  command.mutable_remove_chain()->set_name("chain-0");
  fleet_.must(command);
  EXPECT_FALSE(watch("other", "eth0:rx", "tagger-9"));
  fleet_.world().run_for(30 * kSecond);
  ASSERT_TRUE(fleet_.state()->chain(1)->retired());
  EXPECT_FALSE(watch("other", "eth0:rx", "tagger-9"));
  EXPECT_TRUE(watch("other", "eth0:rx", "tagger-1"));
  heal();
  fleet_.world().run_for(15 * kSecond);
  EXPECT_TRUE(watch("other", "eth0:rx", "tagger-9"));
}

TEST_F(Rollout, ATapThatIsLeavingStillHoldsItsPoint) {
  const auto set_exit = [&](const char* exit) {
    return change(0, [&](pb::ChainSpec& spec) {
      spec.set_exit(exit);
      spec.add_exit_at("eth1:rx");
    });
  };
  ASSERT_TRUE(set_exit("exit-0"));
  fleet_.world().run_for(10 * kSecond);
  isolate("witness-0");
  ASSERT_TRUE(set_exit("exit-1"));
  fleet_.world().run_for(30 * kSecond);
  ASSERT_NE(held_by("exit-0"), nullptr);
  EXPECT_FALSE(watch("other", "eth1:rx"));
}

}  // namespace
}  // namespace cw::fleet
