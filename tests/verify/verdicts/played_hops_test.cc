// What a link or a function can do with a packet that it has kept, and with a tap's own trouble.
#include "lab/check/findings.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::played_hops_test {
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

// The last link is slow, so the tagger may die after the MAC is out and before it is asked.
TEST(PlayedHops, AChangedEnvelopeIsNeverCleanForWantOfTheTaggersEvidence) {
  for (Nanos lives = 200 * kMillisecond; lives < 2 * kSecond; lives += 100 * kMillisecond) {
    PlayedChain chain;
    chain.play = [&](size_t hop, Datagram datagram) {
      const uint32_t serial = PlayedChain::serial(datagram);
      if (hop == PlayedChain::kLastLink) chain.deliver(hop, datagram, 1500 * kMillisecond);
      if (hop > 0 || serial != 2000) return hop == PlayedChain::kLastLink;
      datagram[packet::kVxlanSize + 7] ^= 1;
      chain.deliver(hop, std::move(datagram));
      chain.world.after(lives, [&] { chain.tap(0).restart(); });
      return true;
    };
    const Nanos sent = chain.tap(0).wall() + 2 * kSecond;
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kMillisecond, 5 * kSecond);
    chain.findings();
    for (const Verdict& verdict : chain.saved().verdicts) {
      if (verdict.flow == kStrayFlow || sent < verdict.first_time || sent > verdict.last_time) continue;
      EXPECT_TRUE(verdict.outcome != Outcome::kClean && !verdict.intact) << lives;
    }
  }
}

TEST(PlayedHops, ALaterCopysDropSpoilsAllBlocksThatItsFindingNames) {
  for (uint32_t late = 10'000; late < 15'000; late += 250) {
    PlayedChain chain;
    uint32_t copies = 0;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop != 0 || PlayedChain::serial(datagram) != late) return false;
      if (++copies == 1) chain.deliver(hop, datagram, 30 * kMillisecond);
      return true;
    };
    chain.send([&](uint32_t nth) { return PlayedChain::packet(nth == late + 1950 ? late : nth); },
               200 * kMicrosecond, 4 * kSecond);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop tagger>firewall", 1)));
    const std::vector<Verdict>& verdicts = chain.saved().verdicts;
    const Verdict& told = *std::ranges::find(verdicts, Outcome::kTampered, &Verdict::outcome);

    for (const Verdict& other : verdicts) {
      if (other.flow != told.flow || other.block > told.block ||
          other.block + told.blocks_before < told.block)
        continue;
      EXPECT_TRUE(other.outcome != Outcome::kClean && !other.intact) << late;
    }
  }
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

Datagram arp_reply(uint8_t nth) {
  Datagram datagram = PlayedChain::packet(0);
  datagram.resize(packet::kVxlanSize + 12);
  datagram.insert(datagram.end(), {0x08, 0x06, 0, 1, 0x08, 0, 6, 4, 0, 2});
  datagram.insert(datagram.end(), 20, nth);
  return datagram;
}

// The firewall forges ARP replies. A later hop holds each for that long, or keeps it.
PlayedChain::Counts findings_for_chatter(size_t slow_hop, std::optional<Nanos> delay) {
  PlayedChain chain;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != slow_hop || datagram.size() != arp_reply(0).size()) return false;
    if (delay) chain.deliver(hop, datagram, *delay);
    return true;
  };
  uint8_t forged = 0;
  chain.every(kSecond, 6 * kSecond, [&] { chain.deliver(PlayedChain::kFirewall, arp_reply(++forged)); });
  chain.world.after(4321 * kMillisecond, [&] { chain.verifier->restart(); });
  chain.send(numbered, 10 * kMillisecond, 10 * kSecond);
  return chain.findings();
}

TEST(PlayedHops, AFunctionsOwnArpIsAnInjectionHoweverLateItLeaves) {
  for (const size_t hop : {2, 3, 6}) {
    for (const Nanos delay : {kMillisecond, 120 * kMillisecond, 300 * kMillisecond})
      EXPECT_THAT(findings_for_chatter(hop, delay), ElementsAre(Pair("inject firewall", 6)))
          << hop << " " << delay;
    for (const std::optional<Nanos> delay : {std::optional(2 * kSecond), {}})
      EXPECT_THAT(findings_for_chatter(hop, delay), testing::Contains(Pair("inject firewall", 6))) << hop;
  }
}

// One packet went in, and another of its connection came out in its place.
TEST(PlayedHops, ADropBesideAReplayIsOneModification) {
  PlayedChain chain;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != 2 || PlayedChain::serial(datagram) != 500) return false;
    chain.deliver(hop, PlayedChain::packet(499));
    return true;
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 4 * kMillisecond, 4 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("modify firewall>ids", 1)));
}

// The firewall alters a packet, as its witness lets another in unlogged.
TEST(PlayedHops, APolicyDropIsNotVouchedForBesideAnExcusedExtraPacket) {
  for (uint32_t altered = 1000; altered < 1600; altered += 7) {
    PlayedChain chain;
    Nanos sent = 0;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop != PlayedChain::kFirewall || PlayedChain::serial(datagram) != altered) return false;
      sim::Process& witness = chain.tap(1);
      witness.program<SimTap>()->tap().add_lapse(
          {tap::Lapse::Kind::kUnlogged, tap::Side::kIn, witness.now(), witness.now(), 1});
      sent = chain.tap(0).steady_wall();
      chain.deliver(hop, PlayedChain::packet(altered + 1'000'000), 50 * kMillisecond);
      return true;
    };
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 2 * kMillisecond, 5 * kSecond);
    chain.findings();
    EXPECT_FALSE(vouches(chain.block_of(20000, sent))) << altered;
  }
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
}  // namespace cw::lab::played_hops_test
