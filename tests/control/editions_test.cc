#include "control/editions.h"

#include "base/rehearsal.h"
#include "control/commands.h"
#include "control/protocol.h"
#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

using rehearsal::kNext;
using rehearsal::kNextRelease;
using testing::AllOf;
using testing::HasSubstr;

class RollingUpgrade : public testing::Test {
 protected:
  std::vector<std::string> all_nodes() {
    std::vector<std::string> names;
    for (const auto& [name, node] : fleet_.state()->nodes()) names.push_back(name);
    return names;
  }

  void install(const std::string& node, Editions program) {
    fleet_.process(node).install(program);
    fleet_.process(node).restart();
    fleet_.world().run_for(3 * kSecond);
  }

  void upgrade_all_but(const std::string& left = "") {
    for (const std::string& node : all_nodes()) {
      if (node != left) install(node, kNextRelease);
    }
  }

  Result<pb::ControlResult> finish() {
    pb::ControlCommand command;
    command.set_finish_upgrade(true);
    return fleet_.submit(command);
  }

  std::string refusal_to_finish() {
    const auto result = finish();
    return result ? "none" : result.error().message;
  }

  Edition written_by(const std::string& node) { return fleet_.process(node).editions().cluster; }

  void SetUp() override { fleet_.world().find("operator:1")->install(kNextRelease); }

  Started fleet_{{.servers = 2, .ledgers = 3, .replicas = 3, .groups = 1, .spares = 1}, 2};
};

TEST_F(RollingUpgrade, FinishChangesNothingWhileNoNodeIsAhead) {
  const uint64_t revision = fleet_.state()->revision();
  EXPECT_EQ(finish()->edition(), kEdition);
  EXPECT_EQ(fleet_.state()->revision(), revision);
}

TEST_F(RollingUpgrade, NoNodeWritesTheNextEditionUntilItIsFinished) {
  upgrade_all_but();
  ASSERT_TRUE(fleet_.apply(chain_spec(2, 0)));
  EXPECT_EQ(fleet_.state()->chain(3)->chain().edition(), kEdition);
  const pb::ClusterStatus status = *fleet_.status();
  EXPECT_EQ(status.edition(), kEdition);
  for (const pb::NodeStatus& node : status.nodes()) {
    EXPECT_EQ(node.edition(), kNext);
    EXPECT_EQ(written_by(node.record().spec().name()), kEdition);
  }
}

TEST_F(RollingUpgrade, FinishNamesTheNodeThatIsBehindEvenIfItIsDown) {
  upgrade_all_but("exit-1");
  fleet_.process("exit-1").kill();
  EXPECT_THAT(refusal_to_finish(),
              HasSubstr(fmt::format("1 node(s) cannot speak edition {}: exit-1;", kNext)));
  EXPECT_EQ(fleet_.status_of("exit-1").edition(), kEdition);
}

TEST_F(RollingUpgrade, ANodeOfAnyRoleCanGoBackAndThenHoldsUpTheFinish) {
  upgrade_all_but();
  for (const char* node : {"tagger-0", "verifier-1", "ledger-0", "gateway-0"}) {
    install(node, {});
    EXPECT_THAT(refusal_to_finish(), HasSubstr(fmt::format(": {};", node)));
    EXPECT_EQ(fleet_.status()->health(), "healthy");
    install(node, kNextRelease);
  }
  EXPECT_EQ(finish()->edition(), kNext);
}

TEST_F(RollingUpgrade, AfterTheFinishEveryNodeWritesItAtOnceAndAfterARestart) {
  upgrade_all_but();
  const auto finished = finish();
  ASSERT_TRUE(finished);
  EXPECT_TRUE(finished->audience().everyone());
  fleet_.world().run_for(200 * kMillisecond);
  for (const std::string& node : all_nodes()) {
    EXPECT_EQ(written_by(node), kNext) << node;
    fleet_.process(node).restart();
    EXPECT_EQ(written_by(node), kNext) << node;
    fleet_.world().run_for(2 * kSecond);
  }
  EXPECT_EQ(finish()->edition(), kNext);
}

TEST_F(RollingUpgrade, ChainsFollowWithANewKeyAndKeepTheFormerNames) {
  upgrade_all_but();
  const pb::Chain before = *fleet_.held_by("tagger-0");
  ASSERT_EQ(finish()->changed(), 2);
  ASSERT_LT(fleet_.time_until([&] { return fleet_.held_by("tagger-0")->edition() == kNext; }, kSecond),
            kForever);
  const pb::Chain after = *fleet_.held_by("tagger-0");
  EXPECT_NE(after.key(), before.key());
  EXPECT_EQ(after.former_key(), before.key());
  EXPECT_EQ(after.former_edition(), before.edition());
  EXPECT_EQ(fleet_.status()->outdated_chains(), 0);

  pb::ChainSpec changed = chain_spec(0, 0);
  changed.set_max_delay_us(2000);
  ASSERT_TRUE(fleet_.apply(changed));
  ASSERT_TRUE(fleet_.apply(chain_spec(2, 0)));
  for (const ChainId id : {1, 2, 3}) EXPECT_EQ(fleet_.state()->chain(id)->chain().edition(), kNext);
  EXPECT_EQ(fleet_.state()->chain(1)->chain().version(), after.version() + 1);
}

TEST_F(RollingUpgrade, AfterTheFinishAnEarlierProgramIsKeptOutWithTheCause) {
  upgrade_all_but();
  ASSERT_TRUE(finish());
  fleet_.cache("verifier-1").clear();
  install("verifier-1", {});
  EXPECT_EQ(fleet_.agent("verifier-1").synced_at(), kLongAgo);
  EXPECT_THAT(fleet_.agent("verifier-1").trouble(), HasSubstr("no edition in common"));
  install("ledger-2", {});
  EXPECT_FALSE(fleet_.process("ledger-2").up());
}

// It has been rolled back, and cannot tell the leader so, but it still follows the log.
TEST_F(RollingUpgrade, AReplicaThatWentBackUnheardStopsBeforeTheFinishAndGoesOnOnceUpgraded) {
  upgrade_all_but();
  const std::string follower = fleet_.leader() == "ledger-0" ? "ledger-1" : "ledger-0";
  sim::Process& process = fleet_.process(follower);
  fleet_.world().network().filter = [&](const sim::Packet& message) {
    return message.method == control::kSync && message.from == process.address() ? kForever : 0;
  };
  install(follower, {});
  ASSERT_TRUE(finish());
  fleet_.world().run_for(kSecond);
  EXPECT_FALSE(process.up());
  fleet_.world().network().filter = nullptr;
  install(follower, kNextRelease);
  EXPECT_TRUE(fleet_.groups_become_whole(10 * kSecond));
  EXPECT_EQ(written_by(follower), kNext);
}

TEST_F(RollingUpgrade, ACommandWithAFieldOfAnotherEditionNeverReachesTheLog) {
  upgrade_all_but();
  pb::ControlCommand later;
  later.set_drain_node("verifier-0");
  later.set_rehearsal("x");
  pb::ControlCommand unknown;
  pb::FunctionSpec& function =
      *(*unknown.mutable_apply()->add_chains() = chain_spec(2, 0)).mutable_functions(0);
  pb::FunctionSpec::GetReflection()->MutableUnknownFields(&function)->AddVarint(999, 1);
  const uint64_t answers = fleet_.state()->answers();
  EXPECT_THAT(fleet_.submit(later).error().message,
              HasSubstr(fmt::format("rehearsal is not part of edition {}", kEdition)));
  EXPECT_THAT(fleet_.submit(unknown).error().message, HasSubstr("field 999 of cw.pb.FunctionSpec"));
  EXPECT_EQ(fleet_.state()->answers(), answers);
  ASSERT_TRUE(finish());
  EXPECT_TRUE(fleet_.submit(later));
  EXPECT_FALSE(fleet_.submit(unknown));
}

TEST(UpdateOfAnotherEdition, IsRefusedWhole) {
  const auto refusal = [](const pb::SyncUpdate& update, const Editions& editions) {
    const Status usable = control::check_update(update, editions, pb::NodeSpec::EXIT);
    return usable ? "none" : usable.error().message;
  };
  pb::SyncUpdate update;
  pb::Chain& chain = *update.add_chains()->mutable_chain();
  EXPECT_EQ(refusal(update, {}), "none");
  EXPECT_THAT(refusal(update, {6, 7}),
              AllOf(HasSubstr("cluster is of edition 5"), HasSubstr("first finish")));
  update.set_edition(kEdition);
  chain.set_edition(kNext);
  EXPECT_THAT(refusal(update, {}), HasSubstr("cannot be rolled back"));
  EXPECT_EQ(refusal(update, kNextRelease), "none");
  pb::Tap::GetReflection()->MutableUnknownFields(chain.mutable_exit())->AddVarint(999, 1);
  EXPECT_THAT(refusal(update, kNextRelease), HasSubstr("field 999 of cw.pb.Tap"));
}

}  // namespace
}  // namespace cw::fleet
