// While a guest migrates, a switch delivers its packets to two exits. Each copy is told, with its label.
#include <gmock/gmock.h>

#include "lab/rig/network_rig.h"

namespace cw::lab::migrations_test {
namespace {

using testing::IsEmpty;

constexpr int kExit = 2;

class Migration : public testing::TestWithParam<int> {
 protected:
  Migration() {
    rig.change([](pb::Chain& chain) { chain.set_exit_switched(true); });
    rig.run_traffic(6 * kSecond);
  }

  // A forgery comes amid the copies. An earlier one has a checkpoint saved while they are yet to be told.
  void migrate() {
    for (int step = 0; step < 8; ++step) {
      rig.tamper({Kind::kInject, kExit});
      rig.copy_to_both_exits(step >= 5);
      rig.run_traffic(100 * kMillisecond);
    }
    rig.copy_to_both_exits(false);
  }

  void expect_only_the_copies_labelled() {
    rig.run_traffic(4 * kSecond);
    const NetworkRig::Report report = rig.finish();
    EXPECT_THAT(report.wrongs, IsEmpty());
    EXPECT_EQ(report.findings.size(), 8);
    EXPECT_EQ(report.unlabelled_copies, 0);
  }

  const Nanos later = GetParam() * kMillisecond;
  NetworkRig rig{static_cast<uint64_t>(GetParam()), {{"tagger"}, {"fw"}, {"exit", 2}}, 300};
};

TEST_P(Migration, N5305_CopiesKeepTheirLabelUnderTheNextOwner) {
  migrate();
  rig.run_traffic(later);
  rig.verifier().restart();
  expect_only_the_copies_labelled();
}

TEST_P(Migration, N5305_AndUnderTheOneAfterThatWithANewKey) {
  rig.change_key();
  rig.run_traffic(kSecond);
  migrate();
  for (int move = 0; move < 2; ++move) {
    rig.run_traffic(later);
    rig.verifier().restart();
  }
  expect_only_the_copies_labelled();
}

TEST_P(Migration, N5750_CopiesAreLabelledThoughOneExitHasYetToHearOfANewKey) {
  rig.set_deaf(kExit, 1, true);
  rig.change_key();
  migrate();
  rig.run_traffic(later / 4);
  rig.set_deaf(kExit, 1, false);
  expect_only_the_copies_labelled();
}

// Some copies reach the core a tick after their packets.
TEST_P(Migration, N6350_ACopyIsNotTakenForADroppedPacketsAlteredForm) {
  rig.copy_to_both_exits(true, 20 * kMillisecond);
  for (int step = 0; step < 20; ++step) {
    rig.tamper({Kind::kDrop, kExit});
    rig.run_traffic(53 * kMillisecond);
    rig.follow_last_deed();
  }
  rig.copy_to_both_exits(false);
  rig.run_traffic(4 * kSecond);
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.findings, testing::Not(testing::Contains(testing::StartsWith("modify"))));
  EXPECT_THAT(report.wrongs, IsEmpty());
  EXPECT_EQ(report.unlabelled_copies, 0);
}

// Its last round under the old key waits for carriers, and none come.
TEST_P(Migration, N7201_AServerThatFallsSilentAtANewKeyLeavesTheChainCurrent) {
  rig.run_traffic(later);
  rig.change_key();
  Nanos longest = 0;
  for (int step = 0; step < 300; ++step) {
    rig.world().run_for(10 * kMillisecond);
    longest = std::max(longest, rig.lag());
  }
  EXPECT_LT(longest, 2 * kSecond);
}

// The verifier ran on the server that dies, so its heir cannot read that exit's log again.
TEST_P(Migration, N7552_CopiesKeepTheirLabelIfOneExitDiesWithTheVerifier) {
  rig.copy_to_both_exits(true, 20 * kMillisecond);
  rig.run_traffic(kSecond + later);
  rig.tap(kExit, 1).kill();
  rig.verifier().restart();
  rig.run_traffic(kSecond);
  rig.copy_to_both_exits(false);
  rig.tap(kExit, 1).start();
  rig.run_traffic(6 * kSecond);
  rig.tamper({Kind::kInject, kExit});
  rig.run_traffic(4 * kSecond);
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.wrongs, IsEmpty());
  EXPECT_EQ(report.findings.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, Migration, testing::Values(100, 300, 500, 700, 900));

// Instance b of the exit says all the while that some port of its own is not read.
class UnreadPort : public testing::Test {
 protected:
  // Returns how many packets lie in blocks that this has put in doubt.
  uint64_t doubted(int home, const std::function<void(int step)>& each_step) {
    rig.change([](pb::Chain& chain) { chain.set_exit_switched(true); });
    rig.steer(kExit, {home});
    rig.run_traffic(6 * kSecond);
    for (int step = 0; step < 60; ++step) {
      sim::Process& exit = rig.tap(kExit, 1);
      exit.program<SimTap>()->tap().add_lapse(
          {tap::Lapse::Kind::kSendFailed, tap::Side::kIn, exit.now(), exit.now() + 110 * kMillisecond, 0, 1});
      each_step(step);
      rig.run_traffic(100 * kMillisecond);
      EXPECT_LT(rig.lag(), 2 * kSecond);
    }
    rig.run_traffic(2 * kSecond);
    const NetworkRig::Report report = rig.finish();
    EXPECT_THAT(report.wrongs, IsEmpty());
    EXPECT_EQ(report.unlabelled_copies, 0);
    uint64_t packets = 0;
    for (const Verdict& verdict : rig.verdicts())
      packets += verdict.reason == Reason::kMisaddressed ? verdict.packets : 0;
    return packets;
  }

  NetworkRig rig{1, {{"tagger"}, {"fw"}, {"exit", 2}}, 300};
};

TEST_F(UnreadPort, V411_WhatOnlyTheOtherPortGetsIsNotVouchedFor) {
  Nanos diverted = 0;
  const auto divert = [&](int step) {
    if (step == 30) diverted = rig.verifier().wall() + 50 * kMillisecond;
    rig.steer(kExit, {step == 30 ? 1 : 0});
  };
  EXPECT_GT(doubted(0, divert), 0);
  for (const Verdict& verdict : rig.verdicts()) {
    if (verdict.flow != kPoolFlow || verdict.first_time > diverted || verdict.last_time < diverted) continue;
    EXPECT_EQ(verdict.reason, Reason::kMisaddressed);
  }
}

TEST_F(UnreadPort, V411_AMigrationsCopiesAreNotInDoubt) {
  EXPECT_EQ(doubted(0, [&](int step) { rig.copy_to_both_exits(step >= 5 && step < 50, kMillisecond); }), 0);
}

TEST_F(UnreadPort, V411_NorAreAPausedGuestsPackets) {
  EXPECT_EQ(doubted(1, [](int) {}), 0);
}

enum class Path : uint8_t { kFull, kCount, kNewOwners, kNewKey, kCountAndKey, kPause };

// Each story is told to every path of the verifier. Four forgeries come amid the copies.
class Copies : public testing::TestWithParam<Path> {
 protected:
  void tell(double rate, bool is_routed, const std::function<void(NetworkRig&)>& each_step) {
    NetworkRig rig{1, {{"tagger"}, {"fw"}, {"exit", 2, is_routed}}, rate};
    const auto service = [&]() -> auto& { return rig.verifier().program<SimVerifier>()->service; };
    const Path path = GetParam();
    rig.change([](pb::Chain& chain) { chain.set_exit_switched(true); });
    rig.lengthen_copies_way(is_routed ? 1 : 0);
    rig.run_traffic(6 * kSecond);
    const bool counts = path == Path::kCount || path == Path::kCountAndKey;
    if (counts) {
      // The second count is twice as long, and so has the whole story.
      for (const Nanos time : {12 * kSecond, kSecond}) {
        rig.verifier().after(0, [&] { service().give_up_backlog(1); });
        rig.run_traffic(time);
      }
      EXPECT_EQ(service().stats().chains_coarse, 1);
    }
    if (path == Path::kPause) {
      rig.verifier().pause();
      rig.world().after(3 * kSecond, [&] { rig.verifier().resume(); });
    }
    for (int step = 0; step < 80; ++step) {
      rig.copy_to_both_exits(step >= 10 && step < 70, 2 * kMillisecond);
      if (step % 20 == 15) rig.tamper({Kind::kInject, kExit});
      if (step % 30 == 29 && path == Path::kNewOwners) rig.verifier().restart();
      if (step == 30 && (path == Path::kNewKey || path == Path::kCountAndKey)) rig.change_key();
      each_step(rig);
      rig.run_traffic(50 * kMillisecond);
    }
    EXPECT_TRUE(path != Path::kCount || service().stats().chains_coarse == 1);
    rig.run_traffic(6 * kSecond);
    const NetworkRig::Report report = rig.finish();
    uint64_t unlabelled = 0;
    for (const Verdict& verdict : rig.verdicts()) {
      for (const Finding& found : verdict.findings)
        unlabelled += found.switched ? 0 : found.packets + found.sequels;
    }
    EXPECT_EQ(unlabelled, 4);
    EXPECT_EQ(report.unlabelled_copies, 0);
  }
};

constexpr std::array kPaths{"Full", "Count", "NewOwners", "NewKey", "CountAndKey", "Pause"};
INSTANTIATE_TEST_SUITE_P(Paths, Copies,
                         testing::Values(Path::kFull, Path::kCount, Path::kNewOwners, Path::kNewKey,
                                         Path::kCountAndKey, Path::kPause),
                         [](const auto& path) { return kPaths.at(path.index); });

TEST_P(Copies, V102_V106_ABusyGuestsAreLabelledPastTheCapOnFindings) {
  tell(6000, false, [](NetworkRig&) {});
}

TEST_P(Copies, V401_SoAreThoseOfIdenticalPackets) {
  tell(300, false, [](NetworkRig& rig) { rig.send_heartbeat(); });
}

TEST_P(Copies, V413_AndThoseThatPassMoreRouters) {
  tell(300, true, [](NetworkRig&) {});
}

}  // namespace
}  // namespace cw::lab::migrations_test
