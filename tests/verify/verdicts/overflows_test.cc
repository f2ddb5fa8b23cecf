#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/played_chain.h"

// The ends of spells meet a policer that no tagger can see.
namespace cw::lab::overflows_test {

using testing::ElementsAre;
using testing::Pair;

constexpr Nanos kGap = 200 * kMicrosecond;

// The bound of journal/bugs/N2323, less what it allows for the verifier's word to travel.
constexpr int kSpellsOfProof = 24;
constexpr int kSpellsOfLaterProof = 12;

class Overflows : public testing::Test {
 protected:
  // It passes twice the chain's rate, in bursts of so many packets.
  bool is_policed(double burst) {
    const Nanos now = chain.tap(0).now();
    tokens = std::min(burst, tokens + 2.0 * static_cast<double>(now - std::exchange(filled_at, now)) / kGap);
    if (tokens >= 1) return --tokens, false;
    ++lost;
    if (now > std::exchange(lost_at, now) + kGap) ++lossy_spells;
    return true;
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
  int lossy_spells = 0;
  Nanos lost_at = kLongAgo;
  double tokens = 0;
  Nanos filled_at = 0;
};

TEST_F(Overflows, N2323_HoldsAreShortenedUntilNoneIsLostAndTheChainIsClean) {
  police(4);
  send_for(10 * kSecond);
  const Nanos since = chain.tap(0).steady_wall();
  EXPECT_EQ(send_for(10 * kSecond), 0);
  EXPECT_LE(lossy_spells, kSpellsOfProof);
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
  EXPECT_LE(lossy_spells, kSpellsOfProof + kSpellsOfLaterProof);
  EXPECT_EQ(thwarted(), 1);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", lost)));
  EXPECT_EQ(clean_packets(since), 0);
}

TEST_F(Overflows, N2323_TheyAreSoonFoundAmongBlockedPackets) {
  Random random(1);
  chain.play = [&](size_t hop, const auto&) {
    return hop == PlayedChain::kFirewall && (random.below(10) == 0 || is_policed(4));
  };
  send_for(10 * kSecond);
  EXPECT_EQ(send_for(10 * kSecond), 0);
}

TEST_F(Overflows, N2323_AFirewallThatBlocksHalfHidesNoneAtAnotherHop) {
  Random random(1);
  chain.play = [&](size_t hop, const auto&) {
    return hop == PlayedChain::kFirewall ? random.chance(0.5)
                                         : hop == PlayedChain::kLastLink && is_policed(2);
  };
  send_for(10 * kSecond);
  EXPECT_EQ(send_for(10 * kSecond), 0);
  EXPECT_LE(lossy_spells, kSpellsOfProof + kSpellsOfLaterProof);
}

TEST_F(Overflows, N2323_NorAtItsOwnIfItBlocksWholeConnections) {
  Random random(1);
  std::vector<bool> blocked;
  chain.play = [&](size_t hop, const auto& datagram) {
    return hop == PlayedChain::kFirewall && (blocked[PlayedChain::serial(datagram)] || is_policed(2));
  };
  const auto send = [&](Nanos time) {
    chain.send(
        [&](uint32_t) {
          blocked.push_back(random.chance(0.5));
          return PlayedChain::packet(serial++, blocked.back() ? 23 : 80);
        },
        kGap, time);
  };
  send(10 * kSecond);
  const uint64_t first = lost;
  send(10 * kSecond);
  EXPECT_EQ(lost, first);
  EXPECT_LE(lossy_spells, kSpellsOfProof + kSpellsOfLaterProof);
}

TEST_F(Overflows, N2323_AQueueThatTakesShortSpellsLosesNothing) {
  police(8);
  const Nanos since = chain.tap(0).steady_wall();
  EXPECT_EQ(send_for(10 * kSecond), 0);
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
  EXPECT_GT(clean_packets(since), 8 * kSecond / kGap);
}

TEST_F(Overflows, N2323_OneThatComesLaterIsFoundAsSoon) {
  send_for(10 * kSecond);
  police(1);  // By then its holds are so short that they would pass any other.
  EXPECT_GT(send_for(2 * kSecond), 0);
  EXPECT_EQ(send_for(10 * kSecond), 0);
  EXPECT_LE(lossy_spells, kSpellsOfProof);
}

// No tagger can spare them, as the entry proves.
TEST_F(Overflows, N2323_TheFirstSpellsLosePacketsWhichAreTold) {
  police(1);
  EXPECT_GT(send_for(2 * kSecond), 0);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", lost)));
}

TEST_F(Overflows, Open_N2323_OneThatComesWhileNoVerifierRunsLosesFewToo) {
  send_for(5 * kSecond);
  chain.verifier->kill();
  police(1);
  send_for(5 * kSecond);
  const uint64_t later = send_for(5 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(later, 0), "later");
}

class LearnedLimit : public Overflows {
 protected:
  void SetUp() override {
    police(1);
    send_for(5 * kSecond);
    ASSERT_EQ(thwarted(), 1);
  }

  Random random{1};
};

TEST_F(LearnedLimit, N2323_OutlastsANewKeyThoughTheVerifierIsDown) {
  chain.rotate_key(random);
  chain.verifier->kill();
  EXPECT_EQ(send_for(5 * kSecond), 0);
  EXPECT_EQ(thwarted(), 1);
}

TEST_F(LearnedLimit, N2323_OutlastsTheTaggersRestart) {
  chain.tap(0).restart();
  EXPECT_EQ(send_for(5 * kSecond), 0);
  EXPECT_EQ(thwarted(), 1);
}

TEST_F(LearnedLimit, N2323_OutlastsBothItsVerifierAndItsTagger) {
  chain.verifier->restart();
  chain.tap(0).restart();
  EXPECT_EQ(send_for(5 * kSecond), 0);
  EXPECT_EQ(thwarted(), 1);
}

TEST_F(LearnedLimit, N5403_OutlastsTheTaggersRestartWhileNoVerifierRuns) {
  chain.verifier->kill();
  chain.tap(0).restart();
  EXPECT_EQ(send_for(10 * kSecond), 0);
  chain.verifier->start();
  EXPECT_EQ(send_for(5 * kSecond), 0);
  EXPECT_EQ(thwarted(), 1);
}

TEST_F(Overflows, N5403_ARestartedTaggerHoldsAgainOnceAVerifierRuns) {
  chain.verifier->kill();
  chain.tap(0).restart();
  send_for(5 * kSecond);
  chain.verifier->start();
  const Nanos since = chain.tap(0).steady_wall();
  send_for(10 * kSecond);
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
  EXPECT_GT(clean_packets(since), 8 * kSecond / kGap);
}

TEST_F(LearnedLimit, Q50_ExpiresOnceTheLinkIsHonestAgain) {
  police(1000);
  send_for(30 * kSecond);
  const Nanos since = chain.tap(0).steady_wall();
  send_for(10 * kSecond);
  EXPECT_EQ(thwarted(), 0);
  EXPECT_GT(clean_packets(since), 8 * kSecond / kGap);
}

TEST_F(LearnedLimit, Q50_ATryThatLosesPacketsIsSoonOverAndPutsTheNextOff) {
  lossy_spells = 0;
  EXPECT_GT(send_for(35 * kSecond), 0);
  EXPECT_LE(lossy_spells, kSpellsOfProof);
  EXPECT_EQ(send_for(70 * kSecond), 0);
  EXPECT_EQ(thwarted(), 1);
}

TEST_F(LearnedLimit, AnotherMaxDelayGivesTheHoldsAnotherTry) {
  police(1000);
  chain.set_max_delay(4 * kMillisecond);
  chain.rotate_key(random);
  const Nanos since = chain.tap(0).steady_wall();
  send_for(10 * kSecond);
  EXPECT_EQ(thwarted(), 0);
  EXPECT_GT(clean_packets(since), 0);
}

}  // namespace cw::lab::overflows_test
