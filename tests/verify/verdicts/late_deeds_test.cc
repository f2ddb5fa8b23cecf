// Deeds that follow something which might pass for their excuse.
#include <gtest/gtest-spi.h>

#include <numeric>

#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::late_deeds_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

constexpr uint16_t kPort = 4500;

// A copy comes each 5 ms. Packets pass the IDS's witness while it is down for 1.2 s, and from a second later
// a link beside it drops every nth copy. Returns how many of those drops are not told.
int64_t untold_drops(uint64_t seed, size_t link, int64_t nth, Nanos others) {
  PlayedChain chain(seed);
  chain.passive = true;
  const Nanos from = chain.world.now() + 5300 * kMillisecond;
  const Nanos until = chain.world.now() + 16 * kSecond;
  int64_t copies = 0;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    const Nanos now = chain.world.now();
    return hop == link && PlayedChain::serial(datagram) == 0 && from < now && now < until &&
           ++copies % nth == 0;
  };
  chain.world.after(3 * kSecond, [&] { chain.tap(2).kill(); });
  chain.world.after(4200 * kMillisecond, [&] { chain.tap(2).start(); });
  chain.every(5 * kMillisecond, 18 * kSecond, [&] { chain.send(PlayedChain::packet(0, kPort)); });
  uint32_t serial = 0;
  if (others > 0) chain.every(others, 20 * kSecond, [&] { chain.send(PlayedChain::packet(++serial)); });
  chain.world.run_for(18 * kSecond);
  int64_t told = 0;
  for (const auto& [what, packets] : chain.findings()) told += static_cast<int64_t>(packets);
  EXPECT_GT(copies, 2000);
  return copies / nth - told;
}

TEST(AfterARestart, CopiesThatPassedUnseenMakeUpForNoMuchLaterDrop) {
  EXPECT_EQ(untold_drops(211, 4, 3, 2007 * kMicrosecond), 0);
}

// The verifier knows the copies in the chain only to within a run, and adds 400 ms worth: 130 in all, of 214.
TEST(AfterARestart, TheCopiesThatWereMissedExcuseNoDrops) {
  const int64_t untold = untold_drops(210, 2, 10, 0);
  EXPECT_GE(untold, 0);
  EXPECT_LE(untold, 130);
}

// Has the firewall block one packet among others, and does `deed` with it. Its block has just begun.
Verdict block_of_blocked(PlayedChain& chain, const std::function<bool(size_t, const Datagram&)>& deed) {
  constexpr uint32_t kMarked = 777'777;
  chain.play = [=](size_t hop, const Datagram& datagram) {
    return PlayedChain::serial(datagram) == kMarked && deed(hop, datagram);
  };
  Nanos sent = 0;
  chain.send(
      [&](uint32_t nth) {
        if (nth == 800) sent = chain.tap(0).steady_wall();
        return PlayedChain::packet(nth == 800 ? kMarked : nth, kPort);
      },
      2 * kMillisecond, 6 * kSecond);
  chain.findings();
  return chain.block_of(kPort, sent);
}

TEST(ABlockThatIsStillOpen, IsNotVouchedForIfItsBlockedPacketIsLedRound) {
  PlayedChain chain;
  EXPECT_FALSE(vouches(block_of_blocked(chain, [&](size_t hop, const Datagram& datagram) {
    if (hop == PlayedChain::kFirewall) chain.deliver(2, datagram, 600 * kMillisecond);
    return hop == PlayedChain::kFirewall;
  })));
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("reroute firewall", 1)));
}

TEST(ABlockThatIsStillOpen, IsVouchedForOnlyIfAPacketThatIsLetGoLateArrives) {
  for (const bool dropped : {false, true}) {
    PlayedChain chain;
    const Verdict block = block_of_blocked(chain, [&](size_t hop, const Datagram& datagram) {
      if (hop == PlayedChain::kFirewall) chain.deliver(hop, datagram, 600 * kMillisecond);
      return hop == PlayedChain::kFirewall || (dropped && hop == 4);
    });
    EXPECT_EQ(vouches(block), !dropped);
    EXPECT_EQ(chain.findings().size(), dropped ? 1 : 0);
  }
}

// The link to the IDS stands still for 3.4 s and keeps its order. The next link loses the start of the burst.
TEST(APacketThatWasHeldTooLong, N5400_IsDroppedOnceMoreByTheLinkThatLosesIt) {
  PlayedChain chain;
  const Nanos until = chain.world.now() + 4400 * kMillisecond;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    const bool holds = hop == 2 && serial >= 100 && chain.world.now() < until;
    if (holds) chain.deliver(hop, datagram, until - chain.world.now() + serial);
    return holds || (hop == 4 && serial / 10 == 10);
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth, nth); }, 10 * kMillisecond, 8 * kSecond);
  EXPECT_THAT(chain.findings(),
              ElementsAre(Pair("drop firewall>ids", testing::Ge(10)), Pair("drop ids>dpi", 10)));
  for (const Verdict& verdict : chain.saved().verdicts) {
    for (const Finding& finding : verdict.findings)
      EXPECT_EQ(verdict.flow == kStrayFlow, finding.where == "ids>dpi");
  }
}

// The firewall takes almost its limit over each.
TEST(ABlockThatIsStillOpen, IsNotVouchedForAfterASlowFunctionsPacketIsToldAsDropped) {
  PlayedChain chain;

  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (PlayedChain::serial(datagram) % 85 != 65) return false;

    if (hop == PlayedChain::kFirewall) chain.deliver(hop, datagram, 550 * kMillisecond);
    return hop == PlayedChain::kFirewall || hop == 2;
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth, nth); }, 40 * kMillisecond, 60 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 17)));
  for (const Verdict& verdict : chain.saved().verdicts) {
    EXPECT_EQ(verdict.policy_drops, 0);
    EXPECT_TRUE(verdict.findings.empty() ||
                (verdict.flow != kStrayFlow && verdict.blocks_before + verdict.blocks_after == 0));
  }
}

// The packet is still on the next link when the verifier learns that it was let go.
TEST(ABlockThatIsStillOpen, IsNotDoubtedForASlowLinkBelow) {
  for (const Nanos held : {600 * kMillisecond, 800 * kMillisecond}) {
    PlayedChain chain;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      const bool holds = hop == PlayedChain::kFirewall && PlayedChain::serial(datagram) % 85 == 65;
      if (holds || hop == 2) chain.deliver(hop, datagram, holds ? held : 700 * kMillisecond);
      return holds || hop == 2;
    };
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth, nth); }, 20 * kMillisecond, 16 * kSecond);
    EXPECT_THAT(chain.findings(), IsEmpty());
    EXPECT_THAT(chain.saved().verdicts, testing::Not(IsEmpty()));
    for (const Verdict& verdict : chain.saved().verdicts) EXPECT_NE(verdict.reason, Reason::kLateOrInjected);
  }
}

// An honest link passes some packets at once and holds the rest, so the runs before a checkpoint have passed
// over arrivals of later ones.
struct TwoLanes {
  Nanos gap;
  Nanos held;
  uint32_t quick_every;
  uint32_t copy_every = UINT32_MAX;
  Nanos time = 16 * kSecond;
  bool verifier_restarts = true;

  PlayedChain::Counts findings() const {
    PlayedChain chain;
    uint32_t passed = 0;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop != 2 || passed++ % quick_every == 0) return false;
      chain.deliver(hop, datagram, held);
      return true;
    };
    if (verifier_restarts) chain.world.after(time - 1500 * kMillisecond, [&] { chain.verifier->restart(); });
    chain.send([&](uint32_t nth) { return PlayedChain::packet(nth % copy_every == 0 ? 0 : nth); }, gap, time);
    return chain.findings();
  }
};

TEST(TwoLanes, AReplayFindsNoDropAmongCopiesThoughHundredsOvertookItsCursor) {
  const TwoLanes link{
      .gap = 200 * kMicrosecond, .held = 200 * kMillisecond, .quick_every = 3, .copy_every = 4};
  EXPECT_THAT(link.findings(), IsEmpty());
}

TEST(TwoLanes, NorOfAPacketThatOvertookThousands) {
  const TwoLanes link{
      .gap = 30 * kMicrosecond, .held = 200 * kMillisecond, .quick_every = 100, .time = 6 * kSecond};
  EXPECT_THAT(link.findings(), IsEmpty());
}

// A link reorders in bursts, so many of its packets are inside it, and overtaken, when a checkpoint is taken.
PlayedChain::Counts findings_after_a_move(bool with_copies) {
  PlayedChain chain;
  uint32_t entered = 0;
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop == 4) chain.deliver(hop, datagram, (330 - ++entered % 300) * kMillisecond);
    return hop == 4;
  };
  chain.world.after(16 * kSecond, [&] {
    chain.verifier->kill();
    chain.world.after(100 * kMillisecond, [&] { chain.verifier->start(); });
  });
  chain.send([&](uint32_t nth) { return PlayedChain::packet(with_copies && nth % 4 == 0 ? 0 : nth); },
             kMillisecond, 18 * kSecond);
  return chain.findings();
}

TEST(AMoveAmidReordering, CostsNoPacketItsArrival) { EXPECT_THAT(findings_after_a_move(false), IsEmpty()); }

TEST(AMoveAmidReordering, N472_CostsNoCopyItsArrival) { EXPECT_THAT(findings_after_a_move(true), IsEmpty()); }

}  // namespace
}  // namespace cw::lab::late_deeds_test
