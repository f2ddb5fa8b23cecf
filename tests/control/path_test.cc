#include "control/token.h"
#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

// Chain 0 is inline, with one function.
class Path : public testing::Test {
 protected:
  const pb::ChainRecord& record() { return *fleet_.state()->chain(1); }

  void remove() {
    pb::ControlCommand command;
    command.mutable_remove_chain()->set_name("chain-0");
    fleet_.must(command);
  }

  bool verifier_may_end_the_list() {
    const pb::ChainRecord* held = fleet_.agent(record().verifier()).directory().find_chain(1);
    return control::has_stopped(*held);
  }

  bool another_chain_gets_the_vni() {
    pb::ChainSpec spec = watched(chain_spec(7, 1));
    spec.set_vni(chain_spec(0, 0).vni());
    return static_cast<bool>(fleet_.apply(spec));
  }

  // Gives the tenant a chain whose tagger watches this point.
  Result<pb::ControlResult> watch(const std::string& tenant, const std::string& point,
                                  const std::string& tagger = "tagger-0") {
    pb::ControlCommand command;
    pb::TenantSpec& owner = *command.mutable_apply()->add_tenants();
    owner.set_name(tenant);
    owner.set_token_hash(control::hash_token(tenant));
    pb::ChainSpec& spec = *command.mutable_apply()->add_chains() =
        watched(chain_spec(tenant == "acme" ? 1 : 7, 0));
    spec.set_tenant(tenant);
    spec.set_tagger(tagger);
    spec.set_tagger_at(0, point);
    return fleet_.submit(command);
  }

  void isolate(const std::string& node) { fleet_.world().network().isolate(fleet_.process(node).address()); }
  void heal() { fleet_.world().network().heal(); }

  Started fleet_{{}, 1};
};

TEST_F(Path, N916_ARemovedChainForwardsForThreeSecondsAHopAfterItsTaggerHasStopped) {
  isolate("tagger-0");
  remove();
  fleet_.world().run_for(20 * kSecond);
  heal();
  ASSERT_LT(fleet_.time_until([&] { return fleet_.held_by("tagger-0")->removed(); }, 20 * kSecond), kForever);
  fleet_.world().run_for(9 * kSecond);
  for (const char* tap : {"witness-0", "exit-0"}) EXPECT_FALSE(fleet_.held_by(tap)->shut()) << tap;
  EXPECT_LT(fleet_.time_until([&] { return fleet_.held_by("exit-0")->shut(); }, kSecond), kForever);
}

TEST_F(Path, N1010_ItIsJudgedUntilItsExitHasSavedThatItIsShut) {
  fleet_.set_disk_full("exit-0", true);
  remove();
  fleet_.world().run_for(30 * kSecond);
  EXPECT_FALSE(verifier_may_end_the_list());
  EXPECT_THAT(control::awaited_taps(record()), testing::ElementsAre("exit-0"));
  fleet_.set_disk_full("exit-0", false);
  EXPECT_LT(fleet_.time_until([&] { return record().retired(); }, 5 * kSecond), kForever);
}

TEST_F(Path, ATapIsSafeToStopOnceItsChainsHaveClosed) {
  remove();
  fleet_.drain("witness-0");
  EXPECT_FALSE(fleet_.becomes_safe("witness-0", 9 * kSecond));
  EXPECT_TRUE(fleet_.becomes_safe("witness-0", 5 * kSecond));
}

TEST_F(Path, ARemovedChainsVniIsFreeOnlyOnceEveryTapHasHeardOrIsGone) {
  isolate("witness-0");
  remove();
  fleet_.world().run_for(30 * kSecond);
  ASSERT_TRUE(record().retired());
  EXPECT_FALSE(another_chain_gets_the_vni());
  EXPECT_FALSE(fleet_.apply(chain_spec(0, 0)));
  pb::ControlCommand command;
  command.set_expel_node("witness-0");
  fleet_.must(command);
  fleet_.world().run_for(kSecond);
  EXPECT_TRUE(another_chain_gets_the_vni());
}

TEST_F(Path, APlainPointGoesToAnotherTenantOnlyOnceItsTapHasHeard) {
  ASSERT_TRUE(watch("acme", "eth1:rx"));
  EXPECT_THAT(watch("other", "eth1:rx").error().message, testing::HasSubstr("belongs to chain 'chain-1'"));
  fleet_.world().run_for(kSecond);
  isolate("tagger-0");
  ASSERT_TRUE(watch("acme", "eth2:rx"));
  fleet_.world().run_for(30 * kSecond);
  for (const char* point : {"eth1:rx", "eth1:rx:4789"})
    EXPECT_THAT(watch("other", point).error().message, testing::HasSubstr("after tap 'tagger-0' has heard"));
  heal();
  fleet_.world().run_for(15 * kSecond);
  EXPECT_TRUE(watch("other", "eth1:rx"));
}

TEST_F(Path, ARemovedChainsPointIsKeptFromEveryTapOfItsServerAlone) {
  fleet_.add(node_spec(pb::NodeSpec::TAGGER, 9, "server-0"));
  pb::ControlCommand command;
  pb::ChainSpec& spec = *command.mutable_apply()->add_chains() = watched(chain_spec(1, 0));
  spec.set_exit_at(0, "eth1:rx");
  spec.clear_functions();
  fleet_.must(command);
  fleet_.world().run_for(8 * kSecond);
  isolate("exit-0");
  command.mutable_remove_chain()->set_name("chain-1");
  fleet_.must(command);
  EXPECT_FALSE(watch("other", "eth1:rx", "tagger-9"));
  fleet_.world().run_for(30 * kSecond);
  ASSERT_TRUE(fleet_.state()->chain(2)->retired());
  EXPECT_FALSE(watch("other", "eth1:rx", "tagger-9"));
  EXPECT_TRUE(watch("other", "eth1:rx", "tagger-1"));
  heal();
  fleet_.world().run_for(15 * kSecond);
  EXPECT_TRUE(watch("other", "eth1:rx", "tagger-9"));
}

TEST(Staging, N2026_N2027_GoingLiveMakesAnotherChainAtOnceAndTheTrialGetsItsLastVerdicts) {
  Started fleet({}, 0);
  pb::ChainSpec spec = watched(chain_spec(0, 0));
  spec.set_staged(true);
  ASSERT_TRUE(fleet.apply(spec));

  pb::ControlCommand dry;
  dry.mutable_apply()->set_dry_run(true);
  *dry.mutable_apply()->add_chains() = watched(chain_spec(0, 0));
  EXPECT_TRUE(fleet.submit(dry)->differences(0).before().staged());
  EXPECT_EQ(fleet.state()->chain(2), nullptr);

  EXPECT_EQ(fleet.apply(dry.apply().chains(0))->added(), 1);
  EXPECT_LT(fleet.time_until_in_step(20 * kSecond), kForever);
  ASSERT_NE(fleet.held_by(spec.exit()), nullptr);
  EXPECT_TRUE(fleet.held_by(spec.exit())->evicted());
  EXPECT_NE(fleet.held_by(fleet.state()->chain(1)->verifier()), nullptr);
  EXPECT_EQ(fleet.apply(dry.apply().chains(0))->unchanged(), 1);
  EXPECT_EQ(fleet.status()->chains(), 1);

  EXPECT_LT(fleet.time_until([&] { return fleet.state()->chain(1)->retired(); }, 20 * kSecond), kForever);
  EXPECT_LT(fleet.time_until_in_step(20 * kSecond), kForever);
  EXPECT_EQ(fleet.held_by(spec.tagger()), nullptr);
  EXPECT_NE(fleet.agent(spec.tagger()).directory().find_chain(2), nullptr);
  EXPECT_EQ(fleet.apply(spec).error().code, Code::kConflict);
}

}  // namespace
}  // namespace cw::fleet
