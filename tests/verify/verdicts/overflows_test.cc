#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/played_chain.h"

// The ends of spells meet a policer that no tagger can see.
namespace cw::lab::overflows_test {

using testing::ElementsAre;
using testing::Pair;

constexpr Nanos kGap = 200 * kMicrosecond;

class Overflows : public testing::Test {
 protected:
  // It passes twice the chain's rate, in bursts of so many packets.
  bool is_policed(double burst) {
    const Nanos now = chain.tap(0).now();
    tokens = std::min(burst, tokens + 2.0 * static_cast<double>(now - std::exchange(filled_at, now)) / kGap);
    if (tokens < 1) return ++lost, true;
    --tokens;
    return false;
  }

  void police(double burst) {
    chain.play = [=, this](size_t hop, const auto&) {
      return hop == PlayedChain::kLastLink && is_policed(burst);
    };
  }

  // Returns how many packets the policer dropped.
  uint64_t send_for(Nanos time) {
    const uint64_t before = lost;
    chain.send([&](uint32_t) { return PlayedChain::packet(serial++); }, kGap, time);
    return lost - before;
  }

  uint64_t thwarted() { return chain.tap(0).program<SimTap>()->tap().stats().thwarted; }

  // Of the blocks that began from then on.
  uint64_t clean_packets(Nanos since) {
    uint64_t packets = 0;
    for (const Verdict& verdict : chain.saved().verdicts)
      packets += verdict.outcome == Outcome::kClean && verdict.first_time >= since ? verdict.packets : 0;
    return packets;
  }

  PlayedChain chain{1, {}, [](pb::Chain& settings) { settings.mutable_functions(0)->set_may_drop(true); }};
  uint32_t serial = 0;
  uint64_t lost = 0;
  double tokens = 0;
  Nanos filled_at = 0;
};

TEST_F(Overflows, N2323_HoldsAreShortenedUntilNoneIsLostAndTheChainIsClean) {
  police(4);
  send_for(10 * kSecond);
  const Nanos since = chain.tap(0).steady_wall();
  EXPECT_EQ(send_for(10 * kSecond), 0);
  EXPECT_EQ(thwarted(), 0);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", lost)));
  EXPECT_GT(clean_packets(since), 8 * kSecond / kGap);
}

// A dishonest link could do the same on purpose.
TEST_F(Overflows, N2323_WhereEveryHoldLosesNoneIsMadeAndNothingIsClean) {
  police(1);
  send_for(10 * kSecond);
  const Nanos since = chain.tap(0).steady_wall();
  EXPECT_EQ(send_for(10 * kSecond), 0);
  EXPECT_EQ(thwarted(), 1);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", lost)));
  EXPECT_EQ(clean_packets(since), 0);
}

TEST_F(Overflows, Open_N2323_TheyAreSoonFoundAmongBlockedPackets) {
  Random random(1);
  chain.play = [&](size_t hop, const auto&) {
    return hop == PlayedChain::kFirewall && (random.below(10) == 0 || is_policed(4));
  };
  send_for(10 * kSecond);
  const uint64_t later = send_for(10 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(later, 0), "");
}

TEST_F(Overflows, ANewKeyGivesTheHoldsAnotherTry) {
  police(1);
  send_for(5 * kSecond);
  ASSERT_EQ(thwarted(), 1);
  police(1000);
  Random random(1);
  chain.rotate_key(random);
  const Nanos since = chain.tap(0).steady_wall();
  send_for(10 * kSecond);
  EXPECT_EQ(thwarted(), 0);
  EXPECT_GT(clean_packets(since), 0);
}

}  // namespace cw::lab::overflows_test
