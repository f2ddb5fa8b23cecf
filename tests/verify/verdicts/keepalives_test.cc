// A keepalive must stay in step with the other packets, through slow hops, restarts and new keys.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/keepalive_story.h"

namespace cw::lab::keepalives_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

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

// After the key, each copy takes an older one's arrival, and nothing else is sent that would show it.
TEST(Keepalives, ALoneOneMayEndWithCopiesToSpareAfterANewKey) {
  for (const Nanos delay : {300 * kMillisecond, 1100 * kMillisecond}) {
    for (uint64_t seed = 1; seed <= 6; ++seed) {
      PlayedChain chain(seed);
      Random random(seed);
      chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
        if (hop == 4) chain.deliver(hop, datagram, delay);
        return hop == 4;
      };
      chain.world.after(4 * kSecond + seed * 37 * kMillisecond, [&] { chain.rotate_key(random); });
      chain.send([](uint32_t) { return PlayedChain::packet(0, 4500); }, 250 * kMillisecond, 15 * kSecond);
      EXPECT_THAT(chain.findings(), IsEmpty()) << delay << " " << seed;
    }
  }
}

// The other packets show that the stream is in step again. A lone one is only excused as it ends.
TEST(Keepalives, AReplayLongAfterANewKeyIsTold) {
  for (const auto& [period_ms, lone] : {std::pair(70, false), {250, true}}) {
    for (uint64_t seed = 1; seed <= 6; ++seed) {
      PlayedChain chain(seed);
      Random random(seed);
      const Nanos delay = lone ? PlayedChain::kHopTime : 150 * kMillisecond;
      Nanos replay_at = chain.world.now() + 12 * kSecond;
      chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
        if (hop == 2 && PlayedChain::serial(datagram) == 0 && chain.world.now() > replay_at) {
          replay_at = kForever;
          chain.deliver(hop, datagram);
        }
        if (hop == 3) chain.deliver(hop, datagram, delay);
        return hop == 3;
      };
      chain.world.after(4 * kSecond + seed * 37 * kMillisecond, [&] { chain.rotate_key(random); });
      chain.every(period_ms * kMillisecond, 18 * kSecond, [&] { chain.send(PlayedChain::packet(0, 4500)); });
      if (!lone)
        chain.send([](uint32_t nth) { return PlayedChain::packet(nth + 1); }, 2007 * kMicrosecond,
                   18 * kSecond);
      chain.world.run_for(10 * kSecond);
      EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject firewall>ids", 1))) << period_ms << " " << seed;
    }
  }
}

// The last owner had seen the stream in step, and died before it could tell of the replay. By then the link
// swaps the other packets, so they show the next owner nothing.
TEST(Keepalives, AReplayIsToldByANewOwnerLongAfterANewKey) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    PlayedChain chain(seed);
    Random random(seed);
    const Nanos swaps_from = chain.world.now() + 8 * kSecond;
    bool replay = false;
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      if (hop != 2) return false;
      const uint32_t serial = PlayedChain::serial(datagram);
      if (serial == 0 && std::exchange(replay, false)) {
        chain.deliver(hop, datagram);
        chain.world.after(20 * kMillisecond, [&] { chain.verifier->restart(); });
      }
      const bool swapped = serial % 2 == 1 && chain.world.now() > swaps_from;
      if (swapped) chain.deliver(hop, datagram, 3 * kMillisecond);
      return swapped;
    };
    chain.world.after(2 * kSecond, [&] { chain.rotate_key(random); });
    uint32_t serial = 0;
    chain.every(2007 * kMicrosecond, 30 * kSecond, [&] { chain.send(PlayedChain::packet(++serial)); });
    chain.every(500 * kMillisecond, 30 * kSecond, [&] { chain.send(PlayedChain::packet(0, 4500)); });
    chain.world.run_for(14 * kSecond);

    // It comes just after a checkpoint, and so in the first seconds that the next owner reads.
    const std::string& saved = chain.saved().saved.checkpoint;
    for (const std::string last = saved; saved == last;) chain.world.run_for(10 * kMillisecond);
    replay = true;
    EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject firewall>ids", 1))) << seed;
  }
}

// A slow firewall blocks some of the copies, and its witness misses most of what comes out for 2 s.
TEST(Keepalives, CarryNoOverflowPastItsTime) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    PlayedChain chain(seed);
    Random random(seed);
    constexpr Nanos kHold = 600 * kMillisecond;
    const Nanos from = chain.world.now() + 4 * kSecond;
    const Nanos ended = chain.tap(0).steady_wall() + 6 * kSecond;
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      if (hop != PlayedChain::kFirewall) return false;
      if (PlayedChain::serial(datagram) == 0 && random.chance(0.2)) return true;
      const Nanos leaves = chain.world.now() + kHold;
      if (from < leaves && leaves < from + 2 * kSecond && random.chance(0.7)) {
        chain.world.after(kHold, [&] { chain.tap(1).program<SimTap>()->overflow(tap::Side::kOut); });
      } else {
        chain.deliver(hop, datagram, kHold);
      }
      return true;
    };
    chain.every(250 * kMillisecond, 25 * kSecond, [&] { chain.send(PlayedChain::packet(0, 4500)); });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth + 1); }, 10 * kMillisecond, 26 * kSecond);
    EXPECT_THAT(chain.findings(), IsEmpty()) << seed;
    Nanos last = kLongAgo;
    for (const Verdict& verdict : chain.saved().verdicts) {
      if (verdict.reason == Reason::kTapOverflow) last = std::max(last, verdict.first_time);
    }
    EXPECT_GT(last, ended - 3 * kSecond) << seed;
    EXPECT_LT(last, ended + 4 * kSecond) << seed;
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

// The first copy after the key takes an old arrival, and so seems to overtake a packet on a hop of 1 s.
TEST(Keepalives, OvertakeNothingJustAfterANewKey) {
  EXPECT_THAT(wrong_stories({1506, 1831, 1886, 2420}, KeepaliveStory::kAccused), IsEmpty());
}

TEST(Keepalives, ANewVerifierHidesNoDeed) {
  EXPECT_THAT(wrong_stories({177, 1830, 2455, 3006, 3438, 3905, 4299, 4399}, KeepaliveStory::kNotTold),
              IsEmpty());
}

// A copy comes each 1 or 5 ms.
TEST(Keepalives, ADeedInADenseStreamIsToldLongAfterBlindness) {
  EXPECT_THAT(wrong_stories({816, 1350, 4596, 4696, 5129, 5199}, KeepaliveStory::kNotTold), IsEmpty());
}

// The replay is at a hop whose own taps were never blind.
TEST(Keepalives, ARestartFurtherUpExcusesNoLaterReplay) {
  EXPECT_THAT(wrong_stories({2080, 2582, 3878}, KeepaliveStory::kNotTold), IsEmpty());
}

// For seconds, each run ends in a copy that closely follows another packet. So the sums add up out of step.
TEST(Keepalives, ARerouteInADenseStreamSpoilsItsBlock) {
  EXPECT_THAT(wrong_stories({104316}, KeepaliveStory::kVouchedFor), IsEmpty());
}

// The witness of a slow firewall lists the first copies as blocked, so the runs' sums fit in the wrong order.
TEST(Keepalives, ASlowFirewallAccusesNoLinkAboveIt) {
  EXPECT_THAT(wrong_stories({4431, 100741, 105872}, KeepaliveStory::kAccused), IsEmpty());
}

// About every other run holds a packet twice, and more of those come than round trips fit in the time.
TEST(Keepalives, RepeatsInABusyChainWithDistantTapsDelayNoVerdict) {
  PlayedChain chain;
  chain.world.network().weather.delay = 15 * kMillisecond;
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth - (nth % 1501 == 1500 ? 1 : 0)); },
             kSecond / 60'000, 6 * kSecond);
  EXPECT_LT(chain.lag(), 2 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
}

// The first link has two queues, and a stream has one to itself. It may drop or replay the middle copy.
struct TwoQueues {
  Nanos period;
  Nanos delay;
  bool stream_is_slow = false;
  int middle_copies = 1;

  PlayedChain::Counts run(uint64_t seed) const {
    constexpr Nanos kLasts = 8 * kSecond;
    PlayedChain chain(seed);
    Nanos nth = 0;
    Nanos middle_sent = 0;
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      if (hop != 0) return false;
      const bool is_copy = PlayedChain::serial(datagram) == 0;
      const bool is_middle = is_copy && ++nth == kLasts / period / 2;
      if (is_middle) middle_sent = chain.tap(0).steady_wall();
      for (int left = is_middle ? middle_copies : 1; left > 0; --left)
        chain.deliver(hop, datagram, is_copy == stream_is_slow ? delay : PlayedChain::kHopTime);
      return true;
    };
    chain.world.after(kSecond + seed * 61 * kMillisecond, [&] {
      chain.every(period, kLasts, [&] { chain.send(PlayedChain::packet(0, 4500)); });
    });
    chain.send([](uint32_t each) { return PlayedChain::packet(each + 1); }, 10'007 * kMicrosecond,
               kLasts + 3 * kSecond);
    PlayedChain::Counts found = chain.findings();
    if (middle_copies == 0) {
      EXPECT_FALSE(vouches(chain.block_of(4500, middle_sent)));
    }
    return found;
  }
};

TEST(Keepalives, MayOvertakeOtherConnections) {
  for (const Nanos period : {5 * kMillisecond, 20 * kMillisecond, 50 * kMillisecond, 100 * kMillisecond}) {
    for (const Nanos delay : {10 * kMillisecond, 30 * kMillisecond, 200 * kMillisecond}) {
      for (uint64_t seed = 1; seed <= 3; ++seed) {
        SCOPED_TRACE(fmt::format("{} {} {}", period, delay, seed));
        EXPECT_THAT((TwoQueues{period, delay}.run(seed)), IsEmpty());
        EXPECT_EQ((TwoQueues{period, delay, false, 0}.run(seed)),
                  (PlayedChain::Counts{{"drop tagger>firewall", 1}}));
        EXPECT_EQ((TwoQueues{period, delay, false, 2}.run(seed)),
                  (PlayedChain::Counts{{"inject tagger>firewall", 1}}));
      }
    }
  }
}

TEST(Keepalives, N475_MayBeOvertakenByOtherConnections) {
  EXPECT_THAT((TwoQueues{50 * kMillisecond, 200 * kMillisecond, true}.run(1)), IsEmpty());
}

// The hop is slower than the keepalive's period from the first, and nothing else is sent that would show it.
TEST(Keepalives, K17_ALoneKeepaliveOnASlowHopIsNotAccused) {
  EXPECT_THAT(wrong_stories({309, 1386, 4443, 5269}, KeepaliveStory::kAccused), IsEmpty());
}

// Other packets come often, or no hop is slow.
TEST(Keepalives, N42_ADenseStreamIsNotAccusedAfterFaults) {
  EXPECT_THAT(wrong_stories({619, 1654, 1881, 2701, 4049}, KeepaliveStory::kAccused), IsEmpty());
}

TEST(Keepalives, K18_CopiesThatAreHeldAgainAndAgainAreNoDrops) {
  EXPECT_THAT(wrong_stories({320, 776, 3139, 3546, 5260}, KeepaliveStory::kAccused), IsEmpty());
}

TEST(Keepalives, K31_ADeedLongAfterARestartIsToldWhereTheLogsShowIt) {
  EXPECT_THAT(wrong_stories({371, 1311, 1468, 3789, 5163, 5293}, KeepaliveStory::kNotTold), IsEmpty());
}

// After its gap, the replay has the logs of a copy that the link held for one period.
TEST(Keepalives, K31_OneThatTheyCannotShowIsUntoldAndNothingElseIsWrong) {
  EXPECT_THAT(wrong_stories({1177}, KeepaliveStory::kNotTold), testing::SizeIs(1));
  EXPECT_THAT(wrong_stories({1177}, KeepaliveStory::kAccused), IsEmpty());
  EXPECT_THAT(wrong_stories({1177}, KeepaliveStory::kVouchedFor), IsEmpty());
}

TEST(Keepalives, K43_ANewVerifierTellsNoRerouteAgain) {
  EXPECT_THAT(wrong_stories({202289, 203119, 203133}, KeepaliveStory::kToldTwice), IsEmpty());
}

TEST(Keepalives, K38_K43_ADeedInAStreamIsToldOnce) {
  EXPECT_THAT(wrong_stories({245, 257, 562, 1335, 3158}, KeepaliveStory::kToldTwice), IsEmpty());
}

TEST(Keepalives, G12_OneOnASlowPathIsNotAccusedAfterRestarts) {
  constexpr int kPhases = 16;
  constexpr std::array kHopMs{250, 0, 0, 600, 0, 0, 250};
  for (int phase = 0; phase < kPhases; ++phase) {
    PlayedChain chain(phase + 1);
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      chain.deliver(hop, datagram, kHopMs.at(hop) * kMillisecond + PlayedChain::kHopTime);
      return true;
    };
    const auto at = [&](int ms, const std::function<void()>& task) {
      chain.world.after(ms * kMillisecond, task);
    };
    at(2000, [&] { chain.tap(1).kill(); });
    at(4300, [&] { chain.tap(1).start(); });
    at(10'700, [&] { chain.verifier->restart(); });
    at(13'900, [&] { chain.verifier->pause(); });
    at(17'000, [&] { chain.tap(2).kill(); });
    at(17'600, [&] { chain.tap(2).start(); });
    at(20'400, [&] { chain.verifier->resume(); });
    at(phase * 1000 / kPhases,
       [&] { chain.every(kSecond, 47 * kSecond, [&] { chain.send(PlayedChain::packet(0, 4500)); }); });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth + 1); }, 33 * kMillisecond, 49 * kSecond);
    EXPECT_THAT(chain.findings(), testing::IsEmpty()) << phase;
    EXPECT_LT(chain.lag(), 2 * kSecond) << phase;
  }
}

}  // namespace
}  // namespace cw::lab::keepalives_test
