// A keepalive must stay in step with the other packets, through slow hops, restarts and new keys.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/keepalive_story.h"

namespace cw::lab {
namespace {

using testing::IsEmpty;

TEST(Keepalives, ANewKeyAccusesNoSlowFunction) {
  for (const auto& [delay_ms, period_ms] : {std::pair(150, 70), {300, 70}, {1000, 250}}) {
    for (uint64_t seed = 1; seed <= 6; ++seed) {
      PlayedChain chain(seed);
      Random random(seed);
      const Nanos delay = delay_ms * kMillisecond;
      chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
        if (hop == 3) chain.deliver(hop, datagram, delay);
        return hop == 3;
      };
      for (const Nanos at : {4 * kSecond, 13 * kSecond})
        chain.world.after(at + seed * 37 * kMillisecond, [&] { chain.rotate_key(random); });
      chain.every(period_ms * kMillisecond, 22 * kSecond, [&] { chain.send(PlayedChain::packet(0, 4500)); });
      chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kSecond / 60, 24 * kSecond);
      EXPECT_THAT(chain.findings(), IsEmpty()) << delay_ms << " " << seed;
    }
  }
}

std::vector<std::string> wrong_stories(const std::vector<uint64_t>& seeds, std::string_view kind) {
  std::vector<std::string> wrong;
  for (const uint64_t seed : seeds) {
    KeepaliveStory story(seed);
    if (story.run() == kind) wrong.push_back(fmt::format("{}: {}", seed, story.told));
  }
  return wrong;
}

// Each of these was accused while copies could slip out of step.
TEST(Keepalives, OutliveRestartsAndNewKeys) {
  EXPECT_THAT(
      wrong_stories({115, 149, 213, 264, 348, 404, 408, 450, 529, 1137, 1252}, KeepaliveStory::kAccused),
      IsEmpty());
}

TEST(Keepalives, ANewVerifierHidesNoDeed) {
  EXPECT_THAT(wrong_stories({177, 1830, 2455, 3006, 3438, 3905, 4299, 4399}, KeepaliveStory::kNotTold),
              IsEmpty());
}

// The hop is slower than the keepalive's period, and little else is sent that would show it.
TEST(Keepalives, Open_K17_ALoneKeepaliveOnASlowHopIsNotAccused) {
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(wrong_stories({309, 606, 1336, 1386, 3182}, KeepaliveStory::kAccused), IsEmpty()), "");
}

TEST(Keepalives, Open_K18_K50_CopiesThatAreHeldAgainAndAgainAreNoDrops) {
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(wrong_stories({320, 776, 3139, 3546, 5260}, KeepaliveStory::kAccused), IsEmpty()), "");
}

TEST(Keepalives, Open_K31_ADeedLongAfterARestartIsTold) {
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(wrong_stories({1095, 1097, 1468, 1825, 2178}, KeepaliveStory::kNotTold), IsEmpty()), "");
}

TEST(Keepalives, Open_K38_K43_ADeedInAStreamIsToldOnce) {
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(wrong_stories({245, 257, 562, 1335, 3158}, KeepaliveStory::kToldTwice), IsEmpty()), "");
}

}  // namespace
}  // namespace cw::lab
