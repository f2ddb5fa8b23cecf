// Senders repeat packets byte for byte. No block that may hold the touched copy is vouched for.
#include "tests/verify/verdicts/expect.h"

namespace cw::lab::repeats_test {
namespace {

// In some of these the repeat begins the witness's next run, so that the run before it adds up.
TEST(Repeats, ADropIsNotBlamedOnARepeatInTheNextBlock) {
  for (uint32_t first = 300; first < 800; ++first) {
    Rig rig({.rate = 0, .flows = pb::FLOWS_CHAIN, .path = {.loss = 0, .firewall_drops = 0}});
    for (uint32_t nth = 0; nth < 1500; ++nth) {
      rig.send(kCall, nth == first + 90 ? first : nth,
               nth == first ? std::optional(Tamper{Attack::kDrop, 2}) : std::nullopt);
      rig.world().run_for(kMillisecond);
    }
    expect_all_exact(rig.finish());
  }
}

Audit audit_of_modified_copies() {
  Rig rig({.rate = 40,
           .path = {.loss = 0, .firewall_drops = 0},
           .tamper = {.attacks = {Attack::kModify}, .packets = 0.01},
           .repeats = 1});
  rig.run_traffic(8000 * kSecond);
  return rig.finish();
}

TEST(Repeats, AModificationGoesToTheCopyInWhosePlaceItStands) {
  const Audit audit = audit_of_modified_copies();
  EXPECT_THAT(audit.wrong, testing::Each(testing::Not(testing::HasSubstr("missed"))));
  EXPECT_EQ(audit.all_acts().tampered, audit.all_acts().done);
  EXPECT_GT(share(audit.all_acts().exact, audit.all_acts().done), 0.99);
  EXPECT_THAT(audit.unknown, testing::IsEmpty());
}

TEST(Repeats, AModifiedCopyIsToldOnceAndInItsOwnRange) { expect_all_caught(audit_of_modified_copies()); }

// Copies that were replayed or rerouted lie about unmatched, and ghosts overtake each stall.
TEST(Repeats, StrayCopiesDoNotTurnAStallIntoDrops) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Rig rig({.seed = seed,
             .rate = 2000,
             .path = {.loss = 0, .stall_every = 2 * kSecond, .stall_for = kSecond},
             .tamper = {.attacks = {Attack::kInject, Attack::kReplay}, .packets = 0.01},
             .repeats = 1});
    rig.run_traffic(30 * kSecond);
    EXPECT_GT(rig.finish().all_acts().exact, 500);
    for (const Verdict& verdict : rig.verdicts())
      ASSERT_EQ(std::ranges::count(verdict.findings, Kind::kDrop, &Finding::kind), 0) << seed;
  }
}

TEST(Repeats, ARerouteIsNotBlamedOnARepeatInTheNextBlock) {
  Rig rig({.rate = 0, .flows = pb::FLOWS_CHAIN, .path = {.loss = 0, .firewall_drops = 0}});
  for (uint32_t nth = 1000; nth < 200'000; ++nth) {
    const bool hit = nth % 1300 == 0;
    rig.send(kCall, nth % 1300 == 60 ? nth - 60 : nth,
             hit ? std::optional(Tamper{Attack::kReroute, 1}) : std::nullopt);
    rig.world().run_for(kMillisecond);
  }
  expect_all_exact(rig.finish());
}

// If it took the other copy, the packets would change places, and its checkpoint would cut a run elsewhere.
TEST(Repeats, AReplayTellsCopiesApartAsTheFirstPassDid) {
  Rig rig({.rate = 2000,
           .path = {.loss = 0, .firewall_drops = 0},
           .tamper = {.attacks = {Attack::kDrop}, .packets = 0.01},
           .repeats = 1});
  for (int crash = 0; crash < 60; ++crash) {
    rig.run_traffic(rig.world().dice().between(kSecond, 3 * kSecond));
    rig.verifier().restart();
  }
  const Audit audit = rig.finish();
  std::map<Kind, uint64_t> found;
  for (const Verdict& verdict : rig.verdicts()) {
    for (const Finding& finding : verdict.findings) found[finding.kind] += finding.packets;
  }
  EXPECT_THAT(found, testing::ElementsAre(testing::Pair(Kind::kDrop, audit.all_acts().done)));
}

}  // namespace
}  // namespace cw::lab::repeats_test
