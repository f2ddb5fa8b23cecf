#include "tests/verify/verdicts/expect.h"

namespace cw::lab::tampering_test {
namespace {

class EachPolicyAndRate : public testing::TestWithParam<std::tuple<pb::FlowPolicy, double>> {
 protected:
  static Rig::Settings settings() {
    return {.seed = 7, .rate = std::get<1>(GetParam()), .flows = std::get<0>(GetParam())};
  }
  static Nanos time() {
    return static_cast<Nanos>(std::min(300.0, 60'000 / std::get<1>(GetParam())) * kSecond);
  }
};

TEST_P(EachPolicyAndRate, HonestTrafficIsNeverTampered) {
  Rig::Settings honest = settings();
  honest.path.loss = 0;
  Rig rig(honest);
  rig.run_traffic(time());
  const Audit audit = rig.finish();
  expect_all_exact(audit);
  if (honest.rate >= 500) {
    EXPECT_GT(share(audit.timely, audit.packets), 0.7);
  }
}

TEST_P(EachPolicyAndRate, EveryTamperingIsNamed) {
  Rig::Settings tampered = settings();
  tampered.tamper = {.packets = 0.002, .last_packets = 0.002, .strays = 0.2};
  Rig rig(tampered);
  rig.run_traffic(time());
  const Audit audit = rig.finish();
  expect_all_caught(audit);
  // In a TCP burst, a drop and an injection that follows it on its hop read as one modification, with both
  // listed.
  const bool has_bursts = tampered.rate > 100;
  EXPECT_GE(share(audit.all_acts().exact, audit.all_acts().done), has_bursts ? 0.97 : 1);
  EXPECT_GT(audit.all_acts().done, 20);
}

TEST_P(EachPolicyAndRate, WholeConnectionsTamperedWithAreCaught) {
  Rig::Settings tampered = settings();
  tampered.tamper = {.connections = 0.05};
  Rig rig(tampered);
  rig.run_traffic(time());
  expect_all_caught(rig.finish());
}

INSTANTIATE_TEST_SUITE_P(Verdicts, EachPolicyAndRate,
                         testing::Combine(testing::Values(pb::FLOWS_AUTO, pb::FLOWS_CONNECTION,
                                                          pb::FLOWS_CHAIN),
                                          testing::Values(3, 60, 1000, 15'000)));

TEST(Verdicts, InjectionsOnAnIdleChainAreStrays) {
  Rig rig({.rate = 0, .tamper = {.strays = 1}, .start_up = verify::kStallLimit + kSecond});
  rig.run_traffic(30 * kSecond);
  expect_all_exact(rig.finish());
  ASSERT_THAT(rig.verdicts(), testing::Not(testing::IsEmpty()));
  for (const Verdict& verdict : rig.verdicts()) EXPECT_EQ(verdict.flow, kStrayFlow);
}

TEST(Verdicts, EachInjectionJustAfterTheTapsStartIsCounted) {
  Rig rig({.rate = 0, .tamper = {.strays = 10}, .start_up = 0});
  rig.run_traffic(verify::kStallLimit + 2 * kSecond);
  const Audit audit = rig.finish();
  EXPECT_THAT(audit.wrong, testing::IsEmpty());
  uint64_t counted = 0;
  for (const Verdict& verdict : rig.verdicts()) {
    EXPECT_FALSE(verdict.outcome == Outcome::kClean || verdict.intact);
    counted += verdict.packets;
  }
  EXPECT_EQ(counted, audit.all_acts().done);
  EXPECT_GT(audit.all_acts().exact, 0);
}

// The two leave every count as it was. In some of these the first ends one block and the second is in the
// next.
TEST(Verdicts, ADropOnTheFirstLinkDoesNotHideAnInjectionBeforeIt) {
  Offer other = kCall;
  other.src_port = 1;
  for (uint32_t injected = 440; injected < 540; ++injected) {
    Rig rig({.rate = 0, .flows = pb::FLOWS_CHAIN, .path = {.loss = 0, .firewall_drops = 0}});
    for (uint32_t nth = 0; nth < 800; ++nth) {
      std::optional<Tamper> tamper;
      if (nth == injected || nth == injected + 4)
        tamper = {nth == injected ? Attack::kInject : Attack::kDrop, 0};
      rig.send(nth == injected ? other : kCall, 1'000'000 + nth, tamper);
      rig.world().run_for(5 * kMillisecond);
    }
    expect_all_exact(rig.finish());
  }
}

TEST(Verdicts, JammedTimingMakesNothingCleanAndHidesNothing) {
  Rig rig({.rate = 200, .path = {.jam = 30 * kMillisecond}, .tamper = {.packets = 0.002}});
  rig.run_traffic(60 * kSecond);
  const Audit audit = rig.finish();
  expect_all_exact(audit);
  EXPECT_EQ(audit.clean_blocks, 0);
}

// Through a jam of 30 ms this many packets nearly carry a MAC, so the tagger would try until the limit.
TEST(Verdicts, ABlockWithNoTryLeftDoesNotWaitForTheCarryLimit) {
  Rig rig({.rate = 2000, .path = {.jam = 200 * kMillisecond}});
  rig.run_traffic(20 * kSecond);
  const Audit audit = rig.finish();
  expect_all_exact(audit);
  EXPECT_LT(audit.delay.quantile(0.5), timing::kCarryLimit);
}

TEST(Verdicts, AChainSwallowedWholeStillGetsEveryVerdict) {
  Rig rig({.rate = 500, .tamper = {.attacks = {Attack::kDrop}, .packets = 1}});
  rig.run_traffic(10 * kSecond);
  expect_all_exact(rig.finish());
}

TEST(Verdicts, EveryPacketModifiedOrRerouted) {
  for (const Attack attack : {Attack::kModify, Attack::kReroute}) {
    Rig rig({.rate = 500, .tamper = {.attacks = {attack}, .packets = 1}});
    rig.run_traffic(5 * kSecond);
    const Audit audit = rig.finish();
    expect_all_caught(audit);
    EXPECT_GT(share(audit.all_acts().exact, audit.all_acts().done), 0.99);
  }
}

// A run's marker gives its last packet away. So neighbours are tried.
TEST(Verdicts, AModificationOnTheFirstLinkIsProvedInTimeWithNoReplay) {
  for (const uint32_t altered : {101, 102, 103}) {
    Rig rig({.rate = 0, .path = {.loss = 0, .firewall_drops = 0}});
    for (uint32_t serial = 0; serial < 400; ++serial) {
      rig.send(kCall, serial, serial == altered ? std::optional(Tamper{Attack::kModify, 0}) : std::nullopt);
      rig.world().run_for(20 * kMillisecond);
    }
    const Audit audit = rig.finish();
    expect_all_exact(audit);
    EXPECT_EQ(rig.verifier_stats().replays, 1);
    EXPECT_LE(audit.delay.quantile(1), 2 * kSecond);
  }
}

}  // namespace
}  // namespace cw::lab::tampering_test
