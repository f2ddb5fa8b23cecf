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

INSTANTIATE_TEST_SUITE_P(Milliseconds, Migration, testing::Values(100, 300, 500, 700, 900));

}  // namespace
}  // namespace cw::lab::migrations_test
