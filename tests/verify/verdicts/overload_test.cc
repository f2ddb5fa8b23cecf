#include "base/verdict_text.h"
#include "lab/check/findings.h"
#include "tests/verify/verdicts/expect.h"

namespace cw::lab::overload_test {
namespace {

// The stall lets go of more packets at once than may pass a missing one, but all in their order.
TEST(Overload, ABacklogOnAFastChainIsNoDrop) {
  Rig rig({.rate = 150'000,
           .path = {.stall_every = 300 * kMillisecond, .stall_for = 500 * kMillisecond},
           .tamper = {.attacks = {Attack::kDrop, Attack::kInject}, .packets = 0.0002}});
  rig.run_traffic(2 * kSecond);
  expect_all_caught(rig.finish());
}

TEST(Overload, AFirewallThatQueuesForSecondsAltersNothing) {
  Rig rig({.rate = 200});
  for (uint32_t serial = 0; serial < 200'000; ++serial) {
    rig.send(kCall, serial);
    if (serial % 20 == 0) rig.run_traffic(100 * kMicrosecond);
  }
  rig.run_traffic(20 * kSecond);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

// The witness lets the packet in two seconds after it arrived, and loses it as it comes back.
TEST(Overload, ALossOnTheWayBackFromAFirewallAfterAStallIsNoPolicyDrop) {
  Rig rig({.rate = 0, .path = {.loss = 0}});
  rig.run_traffic(4 * kSecond);
  rig.tap(1).pause();
  rig.send(kCall, 1);
  rig.run_traffic(2 * kSecond);
  rig.tap(1).resume();
  rig.set_overflow(1);
  rig.run_traffic(kSecond);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
  ASSERT_EQ(rig.verdicts().size(), 1);
  EXPECT_EQ(rig.verdicts().front().reason, Reason::kTapOverflow);
  EXPECT_EQ(rig.verdicts().front().policy_drops, 0);
}

// The verifier never read that the function took it, so it cannot rule out that it was only held.
TEST(Overload, APacketThatWasHeldAcrossASkipIsNoPlainInjection) {
  Rig rig({.rate = 0, .path = {.loss = 0, .firewall_drops = 0}});
  for (uint32_t serial = 1; serial < 40; ++serial) {
    rig.send(kCall, serial);
    rig.run_traffic(kSecond);
  }
  rig.verifier().kill();
  rig.saved().saved.checkpoint.resize(3);
  rig.stall_firewall(12 * kSecond);
  rig.send(kCall, 40);
  rig.run_traffic(2 * kSecond);
  rig.verifier().start();
  rig.run_traffic(15 * kSecond);
  rig.finish();
  size_t told = 0;
  for (const Verdict& verdict : rig.verdicts()) {
    for (const Finding& finding : verdict.findings) {
      EXPECT_TRUE(allows(finding, Kind::kDrop, "firewall")) << format_line("", verdict, false);
      EXPECT_EQ(verdict.flow, kStrayFlow);
      told += finding.sequels;  // An earlier owner may have told it as dropped.
      EXPECT_EQ(finding.packets, 0);
    }
  }
  EXPECT_EQ(told, 1);
}

// Its own block has its verdict by then, and the one that is open need not have held it.
TEST(Overload, TheDropOfAPacketThatAFirewallLetGoLateIsAStray) {
  Rig rig({.rate = 0, .path = {.loss = 0}});
  rig.run_traffic(4 * kSecond);
  rig.stall_firewall(2 * kSecond);
  rig.send(kCall, 1, Tamper{Attack::kDrop, 1});
  for (uint32_t serial = 2; serial < 150; ++serial) {
    rig.send(kCall, serial);
    rig.run_traffic(20 * kMillisecond);
  }
  rig.finish();
  EXPECT_EQ(rig.verdicts().front().reason, Reason::kFunctionSilent);
  EXPECT_EQ(rig.verdicts().front().policy_drops, 0);
  std::vector<uint64_t> tampered_flows;
  for (const Verdict& verdict : rig.verdicts()) {
    if (verdict.outcome == Outcome::kTampered) tampered_flows.push_back(verdict.flow);
  }
  EXPECT_THAT(tampered_flows, testing::ElementsAre(kStrayFlow));
}

// A run's losses are excused together, those well before the overflow too.
TEST(Overload, AnAlteredPacketJustBeforeATapsOverflowAccusesNoOtherBlock) {
  Rig rig({.rate = 1000, .path = {.loss = 0}, .tamper = {.attacks = {Attack::kModify}, .packets = 0.02}});
  for (int spell = 0; spell < 30; ++spell) {
    rig.run_traffic(4013 * kMillisecond);
    rig.set_overflow(1);
    rig.run_traffic(500 * kMillisecond);
    rig.set_overflow(0);
  }
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
  for (const Verdict& verdict : rig.verdicts()) {
    if (verdict.flow == kStrayFlow) continue;
    EXPECT_EQ(std::ranges::count(verdict.findings, Kind::kInject, &Finding::kind), 0);
  }
}

// The second overtakes the stall, and so comes just before the first among the DPI's packets.
TEST(Overload, ARerouteInAStallKeepsItsPlaceBehindALaterOneThatOvertookIt) {
  Rig rig({.rate = 0, .path = {.loss = 0, .firewall_drops = 0}});
  rig.run_traffic(4 * kSecond);
  for (uint32_t serial = 1; serial <= 200; ++serial) {
    if (serial == 53) rig.tap(3).pause();
    if (serial == 130) rig.tap(3).resume();
    std::optional<Tamper> tamper;
    if (serial == 53) tamper = {Attack::kReroute, 1};
    if (serial == 120) tamper = {Attack::kReroute, 2};
    rig.send(kCall, serial, tamper);
    rig.run_traffic(20 * kMillisecond);
  }
  expect_all_exact(rig.finish());
}

// The original's absence is excused, so nothing says which block the altered packet belonged to.
TEST(Overload, AnAlteredPacketAmongATapsOwnLossesAccusesNoOtherBlock) {
  Rig rig({.rate = 3000, .path = {.loss = 0}, .tamper = {.attacks = {Attack::kModify}, .packets = 0.005}});
  rig.set_overflow(0.02);
  rig.run_traffic(10 * kSecond);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
  size_t strays = 0;
  for (const Verdict& verdict : rig.verdicts()) {
    const bool injected = std::ranges::count(verdict.findings, Kind::kInject, &Finding::kind) > 0;
    ASSERT_TRUE(!injected || verdict.flow == kStrayFlow);
    strays += verdict.flow == kStrayFlow && !verdict.findings.empty();
  }
  EXPECT_GT(strays, 0);
}

TEST(Overload, ARunsLastPacketThatIsAlteredAfterAStallIsNoDropAndInjection) {
  Rig rig({.rate = 0, .path = {.loss = 0, .stall_every = kSecond, .stall_for = 700 * kMillisecond}});
  rig.run_traffic(4 * kSecond);
  for (uint32_t serial = 0; serial < 60; ++serial) {
    rig.send(kCall, serial, serial % 6 == 0 ? std::optional(Tamper{Attack::kModify, 2}) : std::nullopt);
    rig.run_traffic(300 * kMillisecond);
  }
  expect_all_exact(rig.finish());
}

}  // namespace
}  // namespace cw::lab::overload_test
