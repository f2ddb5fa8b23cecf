#include <gtest/gtest.h>

#include "lab/rig/bulk_rig.h"

namespace cw::lab::busy_selector_test {
namespace {

// The rig fails unless the verdicts account for every packet, loss and policy drop.
TEST(BusySelector, IsJudgedExactlyWithFewFetches) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    BulkRig rig({.seed = seed, .rate = 60'000, .chains = 1, .selects = true});
    rig.run_traffic(4 * kSecond);
    const uint64_t questions = rig.verifier_stats().questions;
    rig.verifier().kill();
    rig.verifier().start();
    rig.run_traffic(2 * kSecond);
    const Result<BulkRig::Totals> totals = rig.finish();
    ASSERT_TRUE(totals) << totals.error().message;
    EXPECT_GT(totals->lost, 0);
    // To fetch the runs on both sides of the second function would take 800.
    EXPECT_LT(questions, 200);
  }
}

}  // namespace
}  // namespace cw::lab::busy_selector_test
