#include <gmock/gmock.h>

#include "lab/rig/network_rig.h"

namespace cw::lab {
namespace {

using testing::ElementsAre;

// Honest traffic is clean. Returns the findings on the deeds that follow it.
std::vector<std::string> findings(std::vector<NetworkRig::Stage> stages,
                                  const std::vector<NetworkRig::Deed>& deeds) {
  NetworkRig rig(1, std::move(stages), 3000);
  rig.run_traffic(12 * kSecond);
  EXPECT_GE(rig.clean_share(5 * kSecond, 11 * kSecond), 0.99);
  for (const NetworkRig::Deed deed : deeds) {
    rig.tamper(deed);
    rig.run_traffic(4 * kSecond);
  }
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.wrongs, testing::IsEmpty());
  EXPECT_EQ(report.in_blocks, report.sent);
  return report.findings;
}

TEST(Selectors, OnlyWhatAFunctionSelectsMustCrossIt) {
  EXPECT_THAT(findings({{"tagger"},
                        {.name = "waf", .select = {"tcp"}},
                        {.name = "dns", .routed = true, .select = {"udp port 53"}},
                        {"exit"}},
                       {{Kind::kReroute, 2}, {Kind::kDrop, 2}}),
              ElementsAre("reroute dns", "drop tagger>dns"));
}

TEST(Selectors, WhatAMirrorMissesIsTold) {
  EXPECT_THAT(findings({{"tagger"},
                        {"fw"},
                        {.name = "ids", .instances = 2, .mirror = true},
                        {.name = "exit", .routed = true}},
                       {{Kind::kDrop, 2}, {Kind::kModify, 2}, {Kind::kDrop, 3}}),
              ElementsAre("drop fw>ids", "modify fw>ids", "drop fw>exit"));
}

TEST(Selectors, AProxyMayDropAndSendOnlyWhatItIsLicensedFor) {
  EXPECT_THAT(findings({{"tagger"}, {"fw"}, {.name = "proxy", .proxies = "tcp"}, {"exit"}},
                       {{.kind = Kind::kModify, .stage = 2, .inside = true},
                        {.kind = Kind::kDrop, .stage = 2, .inside = true},
                        {.kind = Kind::kInject, .stage = 2, .inside = true},
                        {Kind::kReroute, 1},
                        {Kind::kReroute, 2}}),
              ElementsAre("modify proxy", "drop proxy", "inject proxy", "reroute fw", "reroute proxy"));
}

TEST(WayBack, CrossesTheFunctionsInReverseOrder) {
  EXPECT_THAT(
      findings(
          {{.name = "tagger", .instances = 2, .ways = NetworkRig::Stage::kApart},
           {.name = "fw", .routed = true, .blocks = 0.01},
           {"ips"},
           {.name = "exit", .instances = 2}},
          {{Kind::kReroute, 2}, {Kind::kReroute, 1, true}, {Kind::kDrop, 1, true}, {Kind::kInject, 3, true}}),
      ElementsAre("reroute ips", "reroute fw", "drop ips>fw", "inject fw>exit[b]"));
}

TEST(WayBack, MayShareItsEndsWithTheWayForward) {
  EXPECT_THAT(findings({{.name = "tagger", .ways = NetworkRig::Stage::kTogether}, {"fw"}, {"ips"}, {"exit"}},
                       {{Kind::kModify, 2, true}, {Kind::kDrop, 3, true}, {Kind::kDrop, 3}}),
              ElementsAre("modify tagger>ips", "drop fw>exit", "drop ips>exit"));
}

TEST(WayBack, ALastLinkDoesNotWaitForTheOtherDirectionsExit) {
  NetworkRig rig(1, {{.name = "tagger", .instances = 2, .ways = NetworkRig::Stage::kApart},
                     {"fw"},
                     {.name = "exit", .instances = 2}});
  rig.run_traffic(5 * kSecond);
  rig.tamper({Kind::kDrop, 2, true});
  rig.run_traffic(2 * kSecond);
  EXPECT_EQ(std::ranges::count(rig.verdicts(), Outcome::kTampered, &Verdict::outcome), 1);
}

// Five deeds while that tap is dead.
std::vector<std::string> findings_without(int stage, NetworkRig::Deed deed) {
  NetworkRig rig(1, {{.name = "tagger", .instances = 2, .ways = NetworkRig::Stage::kApart},
                     {"fw"},
                     {.name = "exit", .instances = 2}});
  rig.run_traffic(5 * kSecond);
  rig.tap(stage, 1).kill();
  for (int count = 0; count < 5; ++count) {
    rig.run_traffic(2 * kSecond);
    rig.tamper(deed);
  }
  rig.run_traffic(4 * kSecond);
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.wrongs, testing::IsEmpty());
  return report.findings;
}

TEST(WayBack, H205_ItsDeadExitExcusesNoDropOnTheWayForward) {
  EXPECT_EQ(findings_without(2, {Kind::kDrop, 2}), std::vector<std::string>(5, "drop fw>exit"));
}

TEST(WayBack, H206_ItsDeadTaggerExcusesNoInjectionOnTheWayForward) {
  EXPECT_EQ(findings_without(0, {Kind::kInject, 1}), std::vector<std::string>(5, "inject tagger>fw"));
}

TEST(Selectors, N2606_ADeadWitnessExcusesNoInjectionOfWhatMustCrossTheNextFunction) {
  NetworkRig rig(1, {{"tagger"}, {"fw"}, {.name = "ids", .select = {"udp"}}, {"exit"}});
  rig.run_traffic(5 * kSecond);
  rig.tap(1, 0).kill();
  rig.run_traffic(2 * kSecond);
  rig.tamper({Kind::kInject, 3});
  rig.run_traffic(2 * kSecond);
  rig.tap(1, 0).start();
  rig.run_traffic(6 * kSecond);
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.wrongs, testing::IsEmpty());
  EXPECT_THAT(report.findings, ElementsAre("inject ids>exit"));
}

TEST(Selectors, N2804_ADeadWitnessExcusesNoInjectionOfWhatItsFunctionDoesNotGet) {
  NetworkRig rig(1, {{"tagger"}, {.name = "ips", .select = {"tcp"}}, {"exit"}});
  rig.run_traffic(5 * kSecond);
  rig.tap(1, 0).kill();
  rig.run_traffic(2 * kSecond);
  rig.tamper({Kind::kInject, 2});
  rig.run_traffic(2 * kSecond);
  rig.tap(1, 0).start();
  rig.run_traffic(6 * kSecond);
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.wrongs, testing::IsEmpty());
  EXPECT_THAT(report.findings, ElementsAre("inject tagger>exit"));
}

// The function gets only TCP. While its witness is dead, the link past it injects UDP.
TEST(Selectors, N3063_NorOfWhatItsPermissionsDoNotLetItMake) {
  for (const char* permission : {"trailer", "reject", "link_talk"}) {
    NetworkRig rig(1, {{"tagger"}, {.name = "ips", .select = {"tcp"}}, {"exit"}});
    rig.change([&](pb::Chain& chain) { chain.mutable_functions(0)->add_allow(permission); });
    rig.run_traffic(8 * kSecond);
    rig.tap(1, 0).kill();
    rig.run_traffic(2 * kSecond);
    rig.tamper({Kind::kInject, 2});
    if (permission == std::string("reject")) rig.reject_at(1);
    rig.run_traffic(2 * kSecond);
    rig.tap(1, 0).start();
    rig.run_traffic(6 * kSecond);
    const NetworkRig::Report report = rig.finish();
    EXPECT_THAT(report.wrongs, testing::IsEmpty());
    EXPECT_THAT(report.findings, ElementsAre("inject tagger>exit")) << permission;
  }
}

TEST(WayBack, N2805_IsNotOvertakenByTheWayForward) {
  NetworkRig rig(1, {{.name = "tagger", .ways = NetworkRig::Stage::kTogether},
                     {.name = "ips", .select = {"tcp"}},
                     {"exit"}});
  rig.slow_way_back(kSecond);
  rig.run_traffic(6 * kSecond);
  for (const bool back : {false, true}) rig.tamper({Kind::kDrop, 2, back});
  rig.run_traffic(4 * kSecond);
  const NetworkRig::Report report = rig.finish();
  EXPECT_EQ(report.wrongs.size(), 0);
  EXPECT_EQ(report.findings.size(), 2);
}

TEST(WayBack, H214_OnlyWhatARoutedFunctionSelectsCrossesItsRouter) {
  EXPECT_THAT(findings({{.name = "tagger", .ways = NetworkRig::Stage::kTogether},
                        {"fw"},
                        {.name = "ips", .routed = true, .select = {"tcp"}},
                        {"exit"}},
                       {{Kind::kDrop, 1, true}}),
              ElementsAre("drop tagger>fw"));
}

// The tagger's answers and the function's own come to the firewall by different links, of which one is
// routed.
TEST(WayBack, N2100_OnlyTheLinkThatAPacketCameByMayRouteIt) {
  for (const bool is_ips_routed : {true, false}) {
    NetworkRig rig(1,
                   {{.name = "tagger", .ways = NetworkRig::Stage::kTogether},
                    {"fw"},
                    {.name = "ips", .routed = is_ips_routed, .select = {"tcp"}},
                    {.name = "exit", .routed = !is_ips_routed}},
                   3000);
    rig.change([](pb::Chain& chain) { chain.mutable_functions(1)->set_may_send(true); });
    for (int tenth = 0; tenth < 600; ++tenth) {
      rig.run_traffic(kSecond / 10);
      rig.answer_from(2);
      if (tenth == 150) rig.change_key();
      if (tenth == 80 || tenth == 200)
        rig.tamper({.kind = Kind::kModify, .stage = 1, .back = true, .routes = true});
    }
    const NetworkRig::Report report = rig.finish();
    EXPECT_EQ(report.findings, std::vector<std::string>(is_ips_routed ? 2 : 0, "modify tagger>fw"));
    EXPECT_GE(rig.clean_share(25 * kSecond, 58 * kSecond), 0.99);
  }
}

TEST(Selectors, H216_AFindingNamesNoFunctionThatItsPacketMustNotCross) {
  EXPECT_THAT(findings({{"tagger"}, {"fw"}, {.name = "proxy", .select = {"tcp"}}, {"ips"}, {"exit"}},
                       {{Kind::kReroute, 1}, {Kind::kInject, 3}}),
              ElementsAre("reroute fw", "inject fw>ips"));
}

TEST(Taggers, H209_ADeadOneLeavesTheOthersBlocksClean) {
  NetworkRig rig(1, {{"tagger", 2}, {"fw"}, {"exit"}}, 3000);
  rig.run_traffic(5 * kSecond);
  rig.tap(0, 1).kill();
  rig.run_traffic(15 * kSecond);
  EXPECT_THAT(rig.finish().wrongs, testing::IsEmpty());
  EXPECT_GE(rig.clean_share(11 * kSecond, 20 * kSecond), 0.99);
}

TEST(Taggers, N2981_OneThatIsStoppedAfterItLeftCostsNoRecord) {
  NetworkRig rig(1, {{"tagger", 2}, {"fw"}, {"exit"}});
  rig.run_traffic(5 * kSecond);
  rig.steer(0, {0});
  rig.run_traffic(4 * kSecond);
  rig.list(0, {0});
  rig.run_traffic(1500 * kMillisecond);
  rig.tap(0, 1).kill();
  rig.run_traffic(15 * kSecond);
  EXPECT_THAT(rig.finish().wrongs, testing::IsEmpty());
  EXPECT_EQ(std::ranges::count_if(rig.verdicts(), &Verdict::open_ended), 0);
}

// A checkpoint needs the settings from before a new key for 36 s, and later changes push those out.
TEST(Taggers, N3282_OneThatHasLeftIsNotToldAgainAfterManyChanges) {
  NetworkRig rig(1, {{"tagger", 2}, {"fw"}, {"exit"}}, 200);
  const auto change = [&](int times) {
    for (int each = 0; each < times; ++each) {
      rig.change([&](pb::Chain& chain) { chain.set_max_delay_us(2000 + each); });
      rig.run_traffic(kSecond / 4);
    }
  };
  rig.run_traffic(4 * kSecond);
  rig.change_key();
  change(8);
  rig.run_traffic(4 * kSecond);
  rig.steer(0, {0});
  rig.run_traffic(kSecond);
  rig.list(0, {0});
  rig.run_traffic(18 * kSecond);
  change(28);
  rig.verifier().restart();
  rig.run_traffic(10 * kSecond);
  EXPECT_THAT(rig.finish().wrongs, testing::IsEmpty());
}

TEST(Taggers, H213_APausedOnesPacketsAreCountedOnce) {
  NetworkRig rig(1, {{"tagger", 2}, {"fw"}, {"exit"}});
  rig.run_traffic(5 * kSecond);
  rig.tap(0, 1).pause();
  rig.run_traffic(5 * kSecond);
  rig.tap(0, 1).resume();
  rig.run_traffic(8 * kSecond);
  uint64_t left = rig.finish().sent;
  for (const Verdict& verdict : rig.verdicts()) left -= verdict.packets;
  EXPECT_EQ(left, 0);
}

TEST(IdleChain, N3106_IsSoonDoneWithAnInstanceThatLeft) {
  for (Nanos phase = 0; phase < kSecond; phase += 50 * kMillisecond) {
    NetworkRig rig(1, {{"tagger"}, {"fw", 2}, {"exit"}});
    rig.world().run_for(5 * kSecond + phase);
    rig.list(1, {0});
    rig.world().run_for(20 * kSecond);
    EXPECT_FALSE(rig.verifier().program<SimVerifier>()->service.needs_earlier_settings(1)) << phase;
  }
}

}  // namespace
}  // namespace cw::lab
