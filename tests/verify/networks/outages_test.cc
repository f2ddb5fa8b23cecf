// Settings change while the verifier is away. Each change excuses only its own packets and time.
#include <gmock/gmock.h>

#include "lab/rig/network_rig.h"

namespace cw::lab::outages_test {
namespace {

using testing::IsEmpty;

constexpr int kFirewall = 1;
constexpr int kIds = 2;
constexpr int kExit = 3;

// Each stage but the IDS has an idle standby.
class InAnOutage : public testing::Test {
 protected:
  InAnOutage() {
    for (const int stage : {0, kFirewall, kExit}) rig.steer(stage, {0});
    rig.change([](pb::Chain& chain) {
      chain.set_edition(kEdition);
      chain.set_key(std::string(Key::kSize, 'k'));
    });
    run(40);
  }

  void run(double seconds) { rig.run_traffic(static_cast<Nanos>(seconds * kSecond)); }

  // Ten times a second.
  void tamper_for(double seconds, NetworkRig::Deed deed) {
    for (int step = 0; step < std::lround(seconds * 10); ++step) {
      rig.tamper(deed);
      run(0.1);
    }
  }

  void change_path() {
    rig.change([](pb::Chain& chain) { chain.set_new_fragment_ids(!chain.new_fragment_ids()); });
  }

  void expect_all_told() {
    run(25);
    const NetworkRig::Report report = rig.finish();
    EXPECT_THAT(report.wrongs, IsEmpty());
    EXPECT_EQ(report.hidden.size(), 0) << "beside " << report.findings.size() << " findings";
  }

  NetworkRig rig{1, {{"tagger", 2}, {"fw", 2}, {"ids"}, {"exit", 2}}, 300};
};

class AStandbyInAnOutage : public InAnOutage, public testing::WithParamInterface<int> {
 protected:
  const int stage = GetParam();
  // What a packet that passed it unlogged would look like.
  const NetworkRig::Deed deed =
      stage == 0 ? NetworkRig::Deed{Kind::kInject, kFirewall} : NetworkRig::Deed{Kind::kDrop, stage};
};

TEST_P(AStandbyInAnOutage, V204_ThatHasLeftAndIsShutDownHidesNoLaterDeed) {
  rig.list(stage, {0});
  run(0.5);
  rig.verifier().kill();
  rig.tap(stage, 1).kill();
  run(4.5);
  tamper_for(10, deed);
  rig.verifier().start();
  expect_all_told();
}

TEST_P(AStandbyInAnOutage, V204_NorIfItLeftDuringTheOutage) {
  rig.verifier().kill();
  rig.list(stage, {0});
  run(1);
  rig.tap(stage, 1).kill();
  run(4.5);
  tamper_for(10, deed);
  rig.verifier().start();
  expect_all_told();
}

TEST_P(AStandbyInAnOutage, N8001_ThatANewPathLeavesOutHidesNoEarlierDeed) {
  for (const bool is_paused : {false, true}) {
    is_paused ? rig.verifier().pause() : rig.verifier().kill();
    tamper_for(8, deed);
    run(4);
    rig.change([&](pb::Chain& chain) {
      chain.set_new_fragment_ids(!chain.new_fragment_ids());
      stage == 0       ? chain.clear_more_taggers()
      : stage == kExit ? chain.clear_more_exits()
                       : chain.mutable_functions(0)->clear_more_witnesses();
    });
    run(2);
    is_paused ? rig.verifier().resume() : rig.verifier().start();
    run(10);
    rig.list(stage, {0, 1});
    run(10);
  }
  expect_all_told();
}

INSTANTIATE_TEST_SUITE_P(Stages, AStandbyInAnOutage, testing::Values(0, kFirewall, kExit));

TEST_F(InAnOutage, N8000_AKeyAfterANewPathAfterAKeyHidesNothing) {
  rig.verifier().kill();
  rig.change_key();
  run(2);
  change_path();
  run(4);
  tamper_for(4, {Kind::kDrop, kIds});
  rig.change_key();
  tamper_for(4, {Kind::kInject, kIds});
  rig.verifier().start();
  expect_all_told();
}

class APausedTapInAnOutage : public InAnOutage, public testing::WithParamInterface<int> {};

// It has given its old log's runs, but not yet their packets.
TEST_P(APausedTapInAnOutage, N8040_CostsTheOldPathsBacklogOnlyTime) {
  rig.verifier().kill();
  for (int step = 0; step < 2000; ++step) {
    rig.tamper({Kind::kDrop, kExit});
    run(0.01);
  }
  run(5);
  change_path();
  run(2);
  int fetches = 0;
  sim::Process& ids = rig.tap(kIds, 0);
  rig.world().network().filter = [&](const sim::Packet& packet) {
    const bool is_pull = packet.to == ids.address() && packet.method == tap::kPull && !packet.is_reply;
    if (is_pull && !tap::decode_pull(packet.bytes)->questions.empty() && ++fetches == GetParam()) {
      ids.pause();
      rig.world().after(4 * kSecond, [&] { ids.resume(); });
    }
    return 0;
  };
  // No fetch can begin without the taggers' runs, so the IDS's log is read to its end first.
  for (const int instance : {0, 1}) rig.tap(0, instance).pause();
  rig.verifier().start();
  rig.world().run_for(400 * kMillisecond);
  for (const int instance : {0, 1}) rig.tap(0, instance).resume();
  expect_all_told();
  EXPECT_GE(fetches, GetParam());
}

INSTANTIATE_TEST_SUITE_P(AtThatFetch, APausedTapInAnOutage, testing::Values(1, 2));

TEST(AnIdleChain, N8002_ThatGetsANewPathWasWatchedUntilThen) {
  for (const Nanos verifier_lag : {Nanos{0}, 700 * kMillisecond}) {
    NetworkRig rig{1, {{"tagger"}, {"fw"}, {"exit"}}, 300};
    rig.run_traffic(5 * kSecond);
    rig.world().run_for(60 * kSecond);
    const size_t before = rig.verdicts().size();
    rig.change([](pb::Chain& chain) { chain.set_new_fragment_ids(true); }, verifier_lag);
    rig.world().run_for(10 * kSecond);
    ASSERT_GT(rig.verdicts().size(), before);
    for (const Verdict& record : std::span(rig.verdicts()).subspan(before))
      EXPECT_LT(record.last_time - record.first_time, 6 * kSecond);
  }
}

TEST_F(InAnOutage, N8002_NorIsAnIdleTaggerBesideABusyOneCalledUnwatched) {
  run(20);
  const size_t before = rig.verdicts().size();
  change_path();
  run(10);
  Nanos longest = 0;
  for (const Verdict& record : std::span(rig.verdicts()).subspan(before))
    longest = std::max(longest, record.last_time - record.first_time);
  EXPECT_LT(longest, 6 * kSecond);
}

TEST_F(InAnOutage, V203_ARemovalKeepsItsDateThoughTaggersAndVerifierRestart) {
  tamper_for(2, {Kind::kDrop, kExit});
  rig.world().run_for(300 * kMillisecond);
  rig.verifier().kill();
  rig.remove();
  rig.world().run_for(300 * kMillisecond);
  for (const int stage : {kIds, kExit}) tamper_for(2, {Kind::kDrop, stage});
  for (const int instance : {0, 1}) rig.tap(0, instance).restart();
  rig.verifier().start();
  run(5);
  EXPECT_EQ(rig.finish().findings.size(), 20);
}

}  // namespace
}  // namespace cw::lab::outages_test
