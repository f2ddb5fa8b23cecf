#include "verify/spill_threads.h"

#include "tests/verify/verdicts/expect.h"

namespace cw::lab::spill_threads_test {
namespace {

class SpillLoad : public testing::Test {
 protected:
  // A second of jobs that take this share of a core. Returns whether the threads were ever wanted.
  bool load(double share) {
    bool were_wanted = false;
    for (int job = 0; job < 100; ++job) {
      world_.run_for(10 * kMillisecond);
      threads_.charge(static_cast<Nanos>(share * 10 * kMillisecond));
      were_wanted |= threads_.are_wanted();
    }
    return were_wanted;
  }

  sim::World world_{1};
  Runtime& runtime_ = world_.add("verifier", {});
  int handed_over_ = 0;
  verify::SpillThreads threads_{runtime_, {{2, [this](auto /*work*/, auto /*done*/) { ++handed_over_; }}}};
};

TEST_F(SpillLoad, ACalmVerifierWakesNoThread) {
  EXPECT_FALSE(load(0.3));
  std::string done;
  threads_.run([&] { done += "work"; }, [&] { done += ", done"; });
  EXPECT_EQ(done, "work, done");
  EXPECT_EQ(handed_over_, 0);
}

TEST_F(SpillLoad, ABusyOneHandsItsJobsOverUntilItIsCalmAgain) {
  EXPECT_TRUE(load(5));
  threads_.run([] { FAIL(); }, [] { FAIL(); });
  EXPECT_EQ(handed_over_, 1);
  world_.run_for(500 * kMillisecond);
  EXPECT_FALSE(threads_.are_wanted());
}

class Spilled : public testing::TestWithParam<std::tuple<double, uint64_t>> {
 protected:
  static Audit run(bool spills, int kills) {
    const auto [rate, seed] = GetParam();
    Rig rig({.seed = seed, .rate = rate, .tamper = {.packets = 0.002, .strays = 1}});
    rig.spills = spills;
    rig.verifier().restart();
    for (int part = 0; part < 4; ++part) {
      rig.run_traffic(1370 * kMillisecond);
      if (part < kills) rig.verifier().restart();
    }
    return rig.finish();
  }
};

TEST_P(Spilled, TellsEveryDeedAsAnUnspilledVerifierDoes) {
  const Audit spilled = run(true, 0);
  expect_all_exact(spilled);
  EXPECT_EQ(spilled.all_acts().exact, run(false, 0).all_acts().exact);
}

TEST_P(Spilled, LosesNothingInAHandoff) { expect_all_caught(run(true, 3)); }

TEST_P(Spilled, V1107_ACountThereTellsTheSameDrops) {
  const auto told = [](bool spills) {
    const auto [rate, seed] = GetParam();
    Rig rig({.seed = seed, .rate = rate, .tamper = {.attacks = {Attack::kDrop}, .packets = 0.002}});
    rig.spills = spills;
    rig.verifier().restart();
    rig.run_traffic(6 * kSecond);
    rig.verifier().after(0, [&] { rig.verifier().program<SimVerifier>()->service.give_up_backlog(1); });
    rig.run_traffic(3 * kSecond);
    EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
    EXPECT_EQ(rig.verifier_stats().backlogs_skipped, 1);
    uint64_t packets = 0;
    for (const Verdict& verdict : rig.verdicts()) {
      for (const Finding& finding : verdict.findings) packets += finding.packets;
    }
    return packets;
  };
  EXPECT_THAT(told(true), testing::AllOf(testing::Gt(0), told(false)));
}

INSTANTIATE_TEST_SUITE_P(, Spilled, testing::Combine(testing::Values(200, 4000), testing::Values(1, 2, 3)));

}  // namespace
}  // namespace cw::lab::spill_threads_test
