#include "tests/verify/verdicts/expect.h"

namespace cw::lab::rough_path_test {
namespace {

class RoughPath : public testing::TestWithParam<double> {
 protected:
  static Audit run(Rig::Settings settings) {
    settings.rate = GetParam();
    Rig rig(settings);
    rig.run_traffic(static_cast<Nanos>(std::clamp(60'000 / GetParam(), 6.0, 400.0) * kSecond));
    return rig.finish();
  }
};

TEST_P(RoughPath, ReorderingIsRepaired) {
  const Audit audit = run({.path = {.loss = 0, .reorder = 0.05}});
  expect_all_exact(audit);
  if (GetParam() >= 1000) {
    EXPECT_GT(share(audit.timely, audit.packets), 0.8);
  }
}

TEST_P(RoughPath, JitterLoadReorderingAndStallsAreNotTampering) {
  expect_all_exact(run({.path = {.jitter = 2 * kMillisecond,
                                 .load = 0.95,
                                 .loss = 0,
                                 .reorder = 0.01,
                                 .stall_every = 4 * kSecond,
                                 .stall_for = kSecond},
                        .repeats = 0.02}));
}

TEST_P(RoughPath, TamperingIsCaughtThroughAllOfThem) {
  expect_all_caught(run({.path = {.jitter = 2 * kMillisecond,
                                  .load = 0.95,
                                  .reorder = 0.01,
                                  .stall_every = 4 * kSecond,
                                  .stall_for = kSecond},
                         .tamper = {.packets = 0.002}}));
}

TEST_P(RoughPath, TheRightCopyOfARepeatIsBlamed) {
  expect_all_caught(
      run({.tamper = {.attacks = {Attack::kDrop, Attack::kModify}, .packets = 0.005}, .repeats = 0.2}));
}

TEST_P(RoughPath, AnIpsMayDropAndReset) {
  const Audit audit = run({.path = {.ips_drops = 0.01}, .tamper = {.packets = 0.001}});
  expect_all_exact(audit);
  EXPECT_EQ(audit.policy_sends_not_shown, 0);
}

INSTANTIATE_TEST_SUITE_P(Verdicts, RoughPath, testing::Values(5, 60, 1000, 15'000));

// Every packet is the same. Returns the verdicts of its blocks.
std::vector<Verdict> identical_call(const PathConditions& path, uint32_t dropped, uint8_t hop) {
  Rig rig({.rate = 0, .flows = pb::FLOWS_CHAIN, .path = path});
  for (uint32_t nth = 0; nth < 1000; ++nth) {
    rig.send(kCall, 1, nth == dropped ? std::optional(Tamper{Attack::kDrop, hop}) : std::nullopt);
    rig.world().run_for(20 * kMillisecond);
  }
  expect_all_exact(rig.finish());
  return rig.verdicts();
}

// A link that from then on delays every packet by 20 ms delivers the same, until the stream ends.
TEST(IdenticalPackets, ADropIsToldOnceWithAllTheTimeThatItMayBeIn) {
  for (uint8_t hop = 0; hop < 4; ++hop) {
    const uint32_t dropped = 301 + hop;
    const std::vector<Verdict> verdicts = identical_call({.loss = 0, .firewall_drops = 0}, dropped, hop);
    ASSERT_EQ(std::ranges::count(verdicts, Outcome::kTampered, &Verdict::outcome), 1);
    const Verdict& told = *std::ranges::find(verdicts, Outcome::kTampered, &Verdict::outcome);
    ASSERT_EQ(told.findings.size(), 1);
    EXPECT_EQ(told.findings[0].kind, Kind::kDrop);
    EXPECT_EQ(told.findings[0].packets, 1);
    EXPECT_EQ(told.flow, kStrayFlow);
    uint32_t sent = 0;
    for (const Verdict& verdict : verdicts) {
      if (verdict.flow == kStrayFlow) continue;
      sent += verdict.packets;
      EXPECT_EQ(told.first_time <= verdict.last_time && verdict.first_time <= told.last_time, sent > dropped);
      EXPECT_EQ(vouches(verdict), sent <= dropped);
    }
  }
}

// Packet `altered` is modified on the first link, and the next is the same as it was.
std::vector<Verdict> call_with_a_pair(uint32_t altered) {
  Rig rig({.rate = 0, .flows = pb::FLOWS_CHAIN, .path = {.loss = 0, .firewall_drops = 0}});
  for (uint32_t nth = 0; nth < 4000; ++nth) {
    rig.send(kCall, nth == altered + 1 ? altered : nth,
             nth == altered ? std::optional(Tamper{Attack::kModify, 0}) : std::nullopt);
    rig.world().run_for(kMillisecond);
  }
  expect_all_exact(rig.finish());
  return rig.verdicts();
}

void expect_one_tampered_and_none_vouched(uint32_t altered) {
  const std::vector<Verdict> verdicts = call_with_a_pair(altered);
  EXPECT_EQ(std::ranges::count(verdicts, Outcome::kTampered, &Verdict::outcome), 1);
  uint32_t first = 0;
  for (const Verdict& verdict : verdicts) {
    const bool has_a_copy = first <= altered + 1 && altered < first + verdict.packets;
    first += verdict.packets;
    EXPECT_EQ(vouches(verdict), !has_a_copy) << altered;
    for (const Finding& finding : verdict.findings) EXPECT_EQ(finding.kind, Kind::kModify);
  }
}

TEST(IdenticalPackets, AModificationAtABlocksEndSpoilsOnlyTheBlocksOfItsCopies) {
  uint32_t end = 0;
  const std::vector<Verdict> blocks = call_with_a_pair(10'000);
  for (const Verdict& block : blocks) {
    end += block.packets;
    for (uint32_t altered = end - 2; altered <= end && altered + 1 < 4000; ++altered)
      expect_one_tampered_and_none_vouched(altered);
  }
}

TEST(IdenticalPackets, AStallIsNoDrop) {
  const std::vector<Verdict> verdicts = identical_call(
      {.loss = 0, .stall_every = 3 * kSecond, .stall_for = kSecond, .firewall_drops = 0}, UINT32_MAX, 0);
  EXPECT_GT(verdicts.size(), 10);
  EXPECT_THAT(verdicts, testing::Each(testing::Truly(vouches)));
}

TEST(LatePackets, OneHeldPastTheLimitIsADropAndNotAlsoAnInjection) {
  Rig rig({.rate = 200, .path = {.loss = 0, .stall_every = 15 * kSecond, .stall_for = 5 * kSecond}});
  rig.run_traffic(60 * kSecond);
  rig.finish();
  uint64_t drops = 0;
  for (const Verdict& verdict : rig.verdicts()) {
    for (const Finding& finding : verdict.findings) {
      EXPECT_EQ(finding.kind, Kind::kDrop);
      EXPECT_EQ(finding.where, "ids>dpi");
      drops += finding.packets;
    }
  }
  EXPECT_GT(drops, 0);
}

}  // namespace
}  // namespace cw::lab::rough_path_test
