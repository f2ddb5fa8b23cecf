#include "tests/verdicts/expect.h"

namespace cw::lab {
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

// Every packet is the same, so only time can tell them apart.
Audit identical_call(const PathConditions& path, uint32_t dropped, uint8_t hop) {
  Rig rig({.rate = 0, .path = path});
  for (uint32_t nth = 0; nth < 1000; ++nth) {
    rig.send(kCall, 1, nth == dropped ? std::optional(Tamper{Attack::kDrop, hop}) : std::nullopt);
    rig.world().run_for(20 * kMillisecond);
  }
  return rig.finish();
}

TEST(IdenticalPackets, ADropIsPlacedByTime) {
  for (uint8_t hop = 0; hop < 4; ++hop)
    expect_all_exact(identical_call({.loss = 0, .firewall_drops = 0}, 301 + hop, hop));
}

// Packet `altered` is modified on the first link, and the next is the same as it was.
std::pair<Audit, std::vector<Verdict>> call_with_a_pair(uint32_t altered) {
  Rig rig({.rate = 0, .flows = pb::FLOWS_CHAIN, .path = {.loss = 0, .firewall_drops = 0}});
  for (uint32_t nth = 0; nth < 4000; ++nth) {
    rig.send(kCall, nth == altered + 1 ? altered : nth,
             nth == altered ? std::optional(Tamper{Attack::kModify, 0}) : std::nullopt);
    rig.world().run_for(kMillisecond);
  }
  return {rig.finish(), rig.verdicts()};
}

TEST(IdenticalPackets, AModificationAtABlocksEndIsPlacedByOrder) {
  uint32_t end = 0;
  const std::vector<Verdict> blocks = call_with_a_pair(10'000).second;
  for (const Verdict& block : blocks) {
    end += block.packets;
    for (uint32_t altered = end - 2; altered <= end; ++altered)
      expect_all_exact(call_with_a_pair(altered).first);
  }
}

TEST(IdenticalPackets, AStallIsNoDrop) {
  expect_all_exact(identical_call(
      {.loss = 0, .stall_every = 3 * kSecond, .stall_for = kSecond, .firewall_drops = 0}, UINT32_MAX, 0));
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
}  // namespace cw::lab
