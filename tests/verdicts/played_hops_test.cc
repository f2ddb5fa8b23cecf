// What a link or a function can do with a packet that it has kept, and with a tap's own trouble.
#include "tests/verdicts/played_chain.h"

namespace cw::lab {
namespace {

using testing::ElementsAre;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

Datagram numbered(uint32_t nth) { return PlayedChain::packet(nth, 1000 + nth % 50); }

// Stalls the two taps of the last link for 120 ms in each `gap`. Returns the worst lag.
Nanos lag_under_stalls(PlayedChain& chain, Nanos gap) {
  constexpr Nanos kTime = 40 * kSecond;
  Nanos worst = 0;
  chain.every(gap, kTime, [&] {
    worst = std::max(worst, chain.lag());
    for (const size_t place : {PlayedChain::kExit - 1, PlayedChain::kExit}) {
      chain.tap(place).pause();
      chain.world.after(120 * kMillisecond, [&, place] { chain.tap(place).resume(); });
    }
  });
  chain.send(numbered, kMillisecond, kTime);
  return worst;
}

TEST(PlayedHops, StallAfterStallDoesNotPutOffADrop) {
  PlayedChain chain;
  chain.play = [](size_t hop, const Datagram& datagram) {
    return hop == PlayedChain::kLastLink && PlayedChain::serial(datagram) == 500;
  };
  EXPECT_LT(lag_under_stalls(chain, 450 * kMillisecond), 3 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 1)));
}

TEST(PlayedHops, StallAfterStallDoesNotHideADeadLink) {
  PlayedChain chain;
  chain.play = [](size_t hop, const Datagram&) { return hop == PlayedChain::kLastLink; };
  EXPECT_LT(lag_under_stalls(chain, 2 * kSecond), 15 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 40'000)));
}

TEST(PlayedHops, AFirewallMayLetAHeldPacketOutOnlyOnce) {
  PlayedChain chain;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != PlayedChain::kFirewall || PlayedChain::serial(datagram) != 500) return false;
    for (int copy = 0; copy < 100; ++copy) chain.deliver(hop, datagram, 500 * kMillisecond);
    return true;
  };
  chain.send(numbered, kMillisecond, 4 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject firewall", 99)));
}

TEST(PlayedHops, WhatPassedABlindExitCannotBeReplayedUnseen) {
  PlayedChain chain;
  chain.passive = true;
  sim::Process& exit = chain.tap(PlayedChain::kExit);
  uint64_t replayed = 0;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != PlayedChain::kLastLink || exit.up()) return false;
    chain.deliver(hop, datagram, 15 * kSecond);
    ++replayed;
    return false;
  };
  chain.world.after(2 * kSecond, [&] { exit.kill(); });
  chain.world.after(3 * kSecond, [&] { exit.start(); });
  chain.send(numbered, kMillisecond, 25 * kSecond);
  EXPECT_GT(replayed, 900);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject dpi>exit", replayed)));
}

}  // namespace
}  // namespace cw::lab
