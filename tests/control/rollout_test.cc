#include "tests/control/fixture.h"

namespace cw::fleet {
namespace {

class Rollout : public testing::Test {
 protected:
  const pb::Chain* held_by(const std::string& node) {
    const pb::ChainRecord* record = fleet_.agent(node).directory().find_chain(1);
    return record == nullptr ? nullptr : &record->chain();
  }

  // Follows a packet from the tagger, as each tap's own settings would send it. Gives the taps that it meets.
  std::string route() {
    std::string met;
    for (std::string node = "tagger-0"; !node.starts_with("exit");) {
      const auto taps = control::taps_of(*held_by(node));
      node = (*(std::ranges::find(taps, node, &pb::Tap::node) + 1))->node();
      if (held_by(node) == nullptr) return "lost";
      met += node + " ";
    }
    return met;
  }

  void apply(std::initializer_list<const char*> witnesses, const char* exit = "exit-0") {
    pb::ControlCommand command;
    pb::ChainSpec& spec = *command.mutable_apply()->add_chains() = chain_spec(0, 0);
    spec.clear_functions();
    spec.set_exit(exit);
    for (const char* witness : witnesses) {
      spec.add_functions()->set_name(witness);
      spec.mutable_functions()->rbegin()->set_witness(witness);
    }
    fleet_.must(command);
  }

  bool verifier_expects_old_packets() {
    const std::string& verifier = fleet_.state()->chain(1)->verifier();
    return control::old_path_open(*fleet_.agent(verifier).directory().find_chain(1));
  }

  // Looks after every event.
  bool loses_packets_within(Nanos time) {
    return fleet_.world().run_until([&] { return route() == "lost"; }, time);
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

}  // namespace
}  // namespace cw::fleet
