// What a chain's next owner must know of the time before its checkpoint.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::next_owner_test {
namespace {

using Datagram = PlayedChain::Datagram;
using testing::ElementsAre;
using testing::Pair;

constexpr uint32_t kFirstHeld = 1'000'000;

// A link holds some packets of their own connection, and delivers each after every one of the delays.
class NextOwner : public testing::TestWithParam<int> {
 protected:
  PlayedChain::Counts findings(uint32_t held, const std::vector<Nanos>& delays) {
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop != PlayedChain::kLastLink || PlayedChain::serial(datagram) < kFirstHeld) return false;
      for (const Nanos delay : delays) chain.deliver(hop, datagram, delay);
      return true;
    };
    for (uint32_t nth = 0; nth < held; ++nth)
      chain.world.after(kSecond + nth * kSecond / held,
                        [=, this] { chain.send(PlayedChain::packet(kFirstHeld + nth, 5000)); });
    chain.world.after(GetParam() * kMillisecond, [this] { chain.verifier->restart(); });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 2 * kMillisecond, 22 * kSecond);
    return chain.findings();
  }

  PlayedChain chain;
};

TEST_P(NextOwner, AReplayOfAPacketThatCameLateIsTold) {
  EXPECT_THAT(findings(20, {2 * kSecond, 17 * kSecond}),
              ElementsAre(Pair("drop dpi>exit", 20), Pair("inject dpi>exit", 20)));
}

// One that the next owner has not heard of may as well be forged, so it is shown as a sequel.
TEST_P(NextOwner, MoreLatePacketsThanACheckpointListsAreEachCountedOnce) {
  PlayedChain::Counts found = findings(6000, {12 * kSecond});
  EXPECT_LE(found["sequel drop dpi>exit"], 6000);
  found.erase("sequel drop dpi>exit");
  EXPECT_THAT(found, ElementsAre(Pair("drop dpi>exit", 6000)));
}

TEST_P(NextOwner, ThoseThatAreNotListedHideNoReplay) {
  PlayedChain::Counts found = findings(6000, {12 * kSecond, 17 * kSecond});
  EXPECT_EQ(found["drop dpi>exit"], 6000);
  EXPECT_LE(found["inject dpi>exit"], 6000);
  EXPECT_GE(found["inject dpi>exit"] + found["sequel inject dpi>exit"], 6000);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, NextOwner, testing::Values(7000, 10'000, 13'500));

// The last link copies a packet, and so much later drops another. Returns whether that reads "or modify".
// An heir comes just after the drop, and its taps' answers are slow, so it places their clocks roughly.
bool drop_may_be_a_change(Nanos gap, bool by_an_heir) {
  PlayedChain chain;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != PlayedChain::kLastLink || PlayedChain::serial(datagram) < kFirstHeld) return false;
    if (PlayedChain::serial(datagram) > kFirstHeld) return true;
    chain.deliver(hop, datagram);
    chain.deliver(hop, PlayedChain::packet(kFirstHeld + 2, 5000));
    return true;
  };
  chain.world.after(kSecond, [&] { chain.send(PlayedChain::packet(kFirstHeld, 5000)); });
  chain.world.after(kSecond + gap, [&] {
    chain.send(PlayedChain::packet(kFirstHeld + 1, 6000));
    if (!by_an_heir) return;
    chain.world.network().filter = [](const sim::Packet& sent) {
      return sent.is_reply ? 40 * kMillisecond : 0;
    };
    chain.verifier->restart();
  });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 2 * kMillisecond, 7 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 1), Pair("inject dpi>exit", 1))) << gap;
  return std::ranges::any_of(chain.saved().verdicts, [](const Verdict& verdict) {
    return std::ranges::any_of(verdict.findings, [](const Finding& found) {
      return found.kind == Kind::kDrop && !found.others.empty();
    });
  });
}

TEST(NewOwner, N5451_ADropsOtherReadingTurnsOnTheOwnerOnlyAtItsEdge) {
  std::vector<Nanos> differing_ms;
  for (Nanos gap = 2800 * kMillisecond; gap <= 3500 * kMillisecond; gap += 20 * kMillisecond) {
    const bool by_first = drop_may_be_a_change(gap, false);
    const bool by_heir = drop_may_be_a_change(gap, true);
    EXPECT_TRUE((by_first && by_heir) || gap > verify::kStallLimit) << gap;
    if (by_first != by_heir) differing_ms.push_back(gap / kMillisecond);
  }
  RecordProperty("differing_ms", testing::PrintToString(differing_ms));
  EXPECT_THAT(differing_ms, testing::Each(testing::Le(3400)));
}

TEST(NewOwner, N4691_IsBehindOnlyOnceItHasHadTheChainForThatLong) {
  for (const bool is_cut_off : {false, true}) {
    PlayedChain chain(1, {}, [](pb::Chain& settings) { settings.set_added_at(1); });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 10 * kMillisecond, 8 * kSecond);
    if (is_cut_off) chain.tap(PlayedChain::kExit).kill();
    chain.verifier->restart();
    Nanos worst = 0;
    for (int step = 0; step < 300; ++step) {
      chain.world.run_for(10 * kMillisecond);
      worst = std::max(worst, chain.verifier->program<SimVerifier>()->service.stats().max_lag);
    }
    EXPECT_EQ(worst > 2 * kSecond, is_cut_off) << worst;
  }
}

// The one finding may be about any of the packets that the exit lost, which are too many for a checkpoint.
TEST(Overflow, WithOneDropInItHidesNoLaterInjectionUnderANewOwner) {
  PlayedChain chain;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    if (hop != PlayedChain::kLastLink || serial < 3000 || serial > 12'000) return false;
    sim::Process& exit = chain.tap(PlayedChain::kExit);
    if (serial % 300 == 0 && serial > 3000)
      exit.program<SimTap>()->tap().add_lapse(
          {tap::Lapse::Kind::kOverflow, tap::Side::kIn, exit.now() - 100 * kMillisecond, exit.now(), 300, 1});
    return true;
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kSecond / 3000, 16 * kSecond);
  chain.verifier->restart();
  chain.world.run_for(2 * kSecond);
  chain.deliver(PlayedChain::kLastLink, PlayedChain::packet(kFirstHeld));
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 1), Pair("sequel inject dpi>exit", 1)));
}

// A function holds every packet, so a copy of each keepalive is in it wherever a replay begins. If it is the
// IDS, the firewall's witness dies soon after each verifier. Returns whether anything is found.
bool accuses_slow(size_t function, Nanos hold, uint64_t seed) {
  PlayedChain chain(seed);
  Random random(seed);
  const auto below = [&](Nanos most) { return static_cast<Nanos>(random.below(most)); };
  const bool is_firewall = function == PlayedChain::kFirewall;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != function && (hop != 2 || !is_firewall)) return false;
    chain.deliver(hop, datagram, hop == 2 ? 200 * kMillisecond : hold + below(2 * kMillisecond));
    return true;
  };
  const Nanos time = 12 * kSecond + below(10 * kSecond);
  for (uint16_t port = 4500; port < 4506; ++port) {
    const auto keepalive = [&, port] { chain.send(PlayedChain::packet(0, port)); };
    chain.world.after(below(kSecond), [&, keepalive] { chain.every(kSecond, time - kSecond, keepalive); });
  }
  const auto restart_witness = [&] {
    if (!chain.tap(1).up()) return;
    chain.tap(1).kill();
    chain.world.after(300 * kMillisecond, [&] { chain.tap(1).start(); });
  };
  chain.world.network().weather = {.jitter = below(60 * kMillisecond)};
  const Nanos end = chain.world.now() + time;
  for (uint32_t nth = 1; chain.world.now() < end; ++nth) {
    chain.send(PlayedChain::packet(nth, 1000 + random.below(2000)));
    chain.world.run_for(below(20 * kMillisecond));
    if (random.below(600) != 0) continue;
    chain.verifier->restart();
    if (!is_firewall) chain.world.after(800 * kMillisecond, restart_witness);
  }
  chain.world.run_for(18 * kSecond);
  chain.verifier->restart();
  return !chain.findings().empty();
}

// The first such story from `first` to `last` in which anything is found, or 0.
uint64_t first_accusing_seed(size_t function, int hold_ms, uint64_t first, uint64_t last) {
  for (uint64_t seed = first; seed <= last; ++seed) {
    if (accuses_slow(function, hold_ms * kMillisecond, seed)) return seed;
  }
  return 0;
}

constexpr size_t kIds = 3;

TEST(SlowFirewall, ItsKeepalivesGetNoFindingFromANewOwner) {
  EXPECT_EQ(first_accusing_seed(PlayedChain::kFirewall, 900, 1, 40), 0);
}

TEST(SlowFirewall, NorIfEachLeavesAsTheNextEnters) {
  EXPECT_EQ(first_accusing_seed(PlayedChain::kFirewall, 985, 1, 300), 0);
}

TEST(SlowFirewall, NorIfItsWitnessTookOneForBlocked) {
  EXPECT_EQ(first_accusing_seed(PlayedChain::kFirewall, 999, 1, 300), 0);
}

TEST(SlowIds, ItsKeepalivesGetNoFindingIfAWitnessRestartsWithTheVerifier) {
  EXPECT_EQ(first_accusing_seed(kIds, 600, 1, 300), 0);
}

TEST(SlowIds, NorDoesThePacketThatAKeepaliveSeemsToOvertake) {
  EXPECT_EQ(first_accusing_seed(kIds, 950, 1, 100), 0);
}

TEST(SlowIds, NorWhereverTheReplayBegins) { EXPECT_EQ(first_accusing_seed(kIds, 950, 101, 600), 0); }

// In the first an old copy is taken for a rerouted one. In the second a replay begins as a witness's
// blindness ends, and the next one just after.
TEST(SlowIds, NorIfOldPacketsMeetAWitnessesRestart) {
  for (const uint64_t seed : {785, 881}) EXPECT_FALSE(accuses_slow(kIds, 950 * kMillisecond, seed)) << seed;
}

TEST(SlowIds, NorIfTheLastOwnerPairedACopyWrongly) {
  EXPECT_FALSE(accuses_slow(kIds, 950 * kMillisecond, 20371));
}

}  // namespace
}  // namespace cw::lab::next_owner_test
