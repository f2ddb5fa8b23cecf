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

}  // namespace
}  // namespace cw::lab
