// A declared queue loses packets while links tamper, nodes die and keys change.
#include "tests/verify/verdicts/expect.h"

namespace cw::lab::congestion_test {
namespace {

void suffer(Rig& rig, sim::Dice dice) {
  for (int round = 0; round < 8; ++round) {
    rig.congest(dice.chance(0.6) ? static_cast<double>(dice.between(1, 50)) / 100 : 0);
    rig.run_traffic(dice.between(0, 3 * kSecond));
    if (dice.chance(0.2)) rig.change_key(100 * kMillisecond);
    if (dice.chance(0.5)) continue;
    sim::Process& victim = dice.chance(0.6) ? rig.verifier() : rig.tap(dice.below(5));
    victim.kill();
    rig.run_traffic(dice.between(0, kSecond));
    victim.start();
  }
  rig.congest(0);
  rig.run_traffic(2 * kSecond);
}

TEST(Congestion, ExplainsMostOfItsOwnDropsAndNoMoreUnderFaults) {
  uint64_t all_lost = 0;
  uint64_t all_explained = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    Rig rig({.seed = seed,
             .rate = 100,
             .tamper = {.attacks = every_attack(), .packets = 0.005},
             .passive = true,
             .has_queue = true});
    suffer(rig, sim::Dice(seed));
    EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
    uint64_t explained = 0;
    for (const Verdict& verdict : rig.verdicts()) {
      for (const Finding& finding : verdict.findings)
        explained += finding.congestion ? finding.packets + finding.sequels : 0;
    }
    EXPECT_LE(explained, rig.lost_in_queue());
    all_lost += rig.lost_in_queue();
    all_explained += explained;
  }
  EXPECT_GT(2 * all_explained, all_lost);
}

}  // namespace
}  // namespace cw::lab::congestion_test
