#include <gtest/gtest-spi.h>

#include "lab/check/findings.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::stand_ins_test {
namespace {

using testing::IsEmpty;

constexpr uint32_t kMarked = 777'777;
constexpr uint16_t kPort = 20001;
constexpr uint64_t kLostToARestart =
    1000;  // Packets, at one a millisecond. An unlogged twin could stand in for each.

// One copy passes a dead tagger, whose new log has the next.
struct Story {
  Nanos gap;                                 // If negative, the logged copy comes first.
  Nanos others = 10'007 * kMicrosecond;      // How far apart the other packets are.
  Nanos ids_takes = PlayedChain::kHopTime;   // For each packet.
  std::optional<size_t> dropped_at;          // The hop that drops the logged copy.
  Nanos firewall_holds = 0;                  // The first copy, which others then overtake.
  Nanos link_takes = PlayedChain::kHopTime;  // The first, for each packet.
  Nanos firewall_takes = 0;                  // For both copies, which others then overtake.
  Nanos link_holds = 0;                      // The copies, on the first link.
  bool ring_full = false;                    // The tagger lives, and counts the copy that it misses.

  void pass_unlogged(PlayedChain& chain) const {
    sim::Process& tagger = chain.tap(0);
    if (!ring_full) return chain.send(PlayedChain::packet(kMarked, kPort));
    tagger.program<SimTap>()->tap().add_lapse(
        {tap::Lapse::Kind::kUnlogged, tap::Side::kIn, tagger.now(), tagger.now(), 1, 1});
    chain.play(0, PlayedChain::packet(kMarked, kPort));
  }

  // Returns when the logged one was sent.
  Nanos send_both(PlayedChain& chain) const {
    const Nanos unlogged_at = 4 * kSecond + std::max<Nanos>(0, -gap);
    if (!ring_full) {
      chain.world.after(unlogged_at - (gap > 0 ? 2 * kSecond : kMillisecond), [&] { chain.tap(0).kill(); });
      chain.world.after(unlogged_at + 2 * kMillisecond, [&] { chain.tap(0).start(); });
    }
    chain.world.after(unlogged_at, [&] { pass_unlogged(chain); });
    chain.world.run_for(unlogged_at + gap);
    chain.send(PlayedChain::packet(kMarked, kPort));
    return chain.tap(0).steady_wall();
  }

  bool block_is_vouched_for() const {
    PlayedChain chain(1);
    chain.passive = true;
    size_t copies = 0;
    size_t entered = 0;
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      if (hop == dropped_at && PlayedChain::serial(datagram) == kMarked && ++copies == (gap > 0 ? 2 : 1))
        return true;
      if (hop == PlayedChain::kFirewall && PlayedChain::serial(datagram) == kMarked) {
        chain.deliver(hop, datagram,
                      PlayedChain::kHopTime + firewall_takes + (++entered == 1 ? firewall_holds : 0));
        return true;
      }
      if (hop == 0)
        chain.deliver(hop, datagram,
                      link_takes + (PlayedChain::serial(datagram) == kMarked ? link_holds : 0));
      if (hop == 3) chain.deliver(hop, datagram, ids_takes);
      return hop == 0 || hop == 3;
    };
    uint32_t serial = 0;
    chain.every(others, 8 * kSecond, [&] { chain.send(PlayedChain::packet(++serial)); });
    const Nanos sent = send_both(chain);
    const auto findings = chain.findings();
    if (!dropped_at) {
      EXPECT_THAT(findings, IsEmpty());
    }
    const auto block = std::ranges::find_if(chain.saved().verdicts, [&](const Verdict& verdict) {
      return verdict.flow == kPoolFlow && !verdict.open_ended && verdict.last_time >= sent - kMillisecond;
    });
    const bool found = block != chain.saved().verdicts.end() && block->first_time <= sent + kMillisecond;
    EXPECT_TRUE(found);
    return found && vouches(*block);
  }
};

TEST(StandIns, ACopyThatPassedADeadTaggerDoesNotHideTheNextOnesDrop) {
  for (const Nanos gap : {5 * kMillisecond, 20 * kMillisecond, 50 * kMillisecond, 150 * kMillisecond}) {
    for (const Nanos others : {1'003 * kMicrosecond, 10'007 * kMicrosecond, 90 * kMillisecond}) {
      for (const Nanos ids_takes : {PlayedChain::kHopTime, 200 * kMillisecond}) {
        for (const size_t hop : {0, 2, 4}) {
          SCOPED_TRACE(fmt::format("{} {} {} {}", gap, others, ids_takes, hop));
          EXPECT_FALSE((Story{gap, others, ids_takes, hop}.block_is_vouched_for()));
        }
      }
    }
  }
}

TEST(StandIns, ABlockSoonAfterARestartIsVouchedFor) {
  for (const Nanos gap : {1400 * kMillisecond, 2 * kSecond})
    EXPECT_TRUE((Story{gap, 10'007 * kMicrosecond, PlayedChain::kHopTime, {}}.block_is_vouched_for())) << gap;
}

TEST(StandIns, NorDoesOneThatOthersOvertakeInTheFirewall) {
  for (const Nanos gap : {5 * kMillisecond, 10 * kMillisecond, 20 * kMillisecond}) {
    for (const Nanos holds : {8 * kMillisecond, 15 * kMillisecond, 30 * kMillisecond}) {
      SCOPED_TRACE(fmt::format("{} {}", gap, holds));
      EXPECT_FALSE(
          (Story{gap, 1'003 * kMicrosecond, PlayedChain::kHopTime, 0, holds}.block_is_vouched_for()));
    }
  }
}

TEST(StandIns, NorDoesOneThatWasLongOnTheFirstLink) {
  for (const Nanos takes :
       {200 * kMillisecond, 800 * kMillisecond, 1'500 * kMillisecond, 2'500 * kMillisecond}) {
    for (const Nanos others : {10'007 * kMicrosecond, 90 * kMillisecond}) {
      for (const Nanos later : {5 * kMillisecond, 30 * kMillisecond}) {
        SCOPED_TRACE(fmt::format("{} {} {}", takes, others, later));
        EXPECT_FALSE(
            (Story{takes + later, others, PlayedChain::kHopTime, 0, 0, takes}.block_is_vouched_for()));
      }
    }
  }
}

TEST(StandIns, NorDoesOneThatArrivesAfterTheNextWasSent) {
  for (const bool ring_full : {false, true}) {
    for (const Nanos takes :
         {20 * kMillisecond, 200 * kMillisecond, 800 * kMillisecond, 2'500 * kMillisecond}) {
      for (const Nanos others : {1'003 * kMicrosecond, 10'007 * kMicrosecond, 90 * kMillisecond}) {
        for (const Nanos gap : {takes / 4, takes * 3 / 4, takes - kMillisecond}) {
          SCOPED_TRACE(fmt::format("{} {} {} {}", ring_full, takes, others, gap));
          EXPECT_FALSE((Story{
              .gap = gap, .others = others, .dropped_at = 0, .link_takes = takes, .ring_full = ring_full}
                            .block_is_vouched_for()));
        }
      }
    }
  }
}

TEST(StandIns, NorDoesOneThatFollowsTheDroppedCopy) {
  for (const Nanos gap : {150 * kMillisecond, 350 * kMillisecond}) {
    for (const Nanos others : {1'003 * kMicrosecond, 10'007 * kMicrosecond, 90 * kMillisecond}) {
      SCOPED_TRACE(fmt::format("{} {}", gap, others));
      EXPECT_FALSE(
          (Story{.gap = -gap, .others = others, .dropped_at = 0, .ring_full = true}.block_is_vouched_for()));
    }
  }
}

TEST(StandIns, NorDoesOneThatFollowsItOnAQuietChainOnceTheTaggerHasDied) {
  EXPECT_FALSE((Story{.gap = -2'500 * kMillisecond, .others = 3'900 * kMillisecond, .dropped_at = 0}
                    .block_is_vouched_for()));
}

TEST(StandIns, NorDoesOneThatIsStillInASlowQueueOfTheFirewall) {
  for (const bool ring_full : {false, true}) {
    for (const Nanos takes : {100 * kMillisecond, 300 * kMillisecond, 550 * kMillisecond}) {
      for (const Nanos gap : {takes / 6, takes / 2, takes * 5 / 6}) {
        for (const size_t hop : {2, 6}) {
          SCOPED_TRACE(fmt::format("{} {} {} {}", ring_full, takes, gap, hop));
          EXPECT_FALSE((Story{.gap = gap, .dropped_at = hop, .firewall_takes = takes, .ring_full = ring_full}
                            .block_is_vouched_for()));
        }
      }
    }
  }
}

TEST(StandIns, NorDoesOneThatIsStillInASlowFunction) {
  for (const bool ring_full : {false, true}) {
    for (const Nanos takes : {300 * kMillisecond, 800 * kMillisecond, 2 * kSecond}) {
      for (const Nanos gap : {takes / 6, takes / 2, takes * 5 / 6}) {
        for (const size_t hop : {2, 3, 4}) {
          SCOPED_TRACE(fmt::format("{} {} {} {}", ring_full, takes, gap, hop));
          EXPECT_FALSE((Story{.gap = gap, .ids_takes = takes, .dropped_at = hop, .ring_full = ring_full}
                            .block_is_vouched_for()));
        }
      }
    }
  }
}

TEST(StandIns, ABlockAfterAFullRingIsVouchedForIfBothCopiesArrive) {
  for (const Nanos takes : {PlayedChain::kHopTime, 200 * kMillisecond})
    EXPECT_TRUE((Story{.gap = takes + 1400 * kMillisecond, .link_takes = takes, .ring_full = true}
                     .block_is_vouched_for()))
        << takes;
}

TEST(StandIns, N975_NorDoesOneThatTheFirstLinkHoldsUntilTheNextIsDue) {
  const bool vouched_for = Story{.gap = 150 * kMillisecond, .dropped_at = 0, .link_holds = 150 * kMillisecond}
                               .block_is_vouched_for();
  EXPECT_FALSE(vouched_for);
}

TEST(StandIns, Open_N975_NorDoesOneThatTheFirewallLetsGoMuchLater) {
  const bool vouched_for =
      Story{.gap = kSecond, .dropped_at = 2, .firewall_takes = 2 * kSecond}.block_is_vouched_for();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(vouched_for), "");
}

TEST(StandIns, N975_NorDoesOneThatDirectlyFollowsTheDroppedCopy) {
  const bool vouched_for =
      Story{.gap = -kMillisecond, .dropped_at = 0, .ring_full = true}.block_is_vouched_for();
  EXPECT_FALSE(vouched_for);
}

TEST(StandIns, OnASlowLinkAllButTheFirstSecondIsVouchedFor) {
  for (const Nanos takes : {200 * kMillisecond, 800 * kMillisecond, 2'500 * kMillisecond}) {
    PlayedChain chain(1);
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      if (hop == 0) chain.deliver(hop, datagram, takes);
      return hop == 0;
    };
    chain.tap(0).kill();
    chain.world.run_for(2 * kSecond);
    chain.tap(0).start();
    chain.world.run_for(takes + 200 * kMillisecond);
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kMillisecond, 5 * kSecond);
    EXPECT_THAT(chain.findings(), IsEmpty());
    uint64_t vouched_for = 0;
    for (const Verdict& verdict : chain.saved().verdicts)
      vouched_for += vouches(verdict) ? verdict.packets : 0;
    EXPECT_GE(vouched_for, 5000 - kLostToARestart) << takes;
  }
}

// The tagger's first packets go to so many ports in turn, and the firewall holds one in ten.
TEST(StandIns, APacketThatOvertakesOthersInTheFirewallIsNone) {
  for (const uint32_t ports : {1, 7, 1000}) {
    for (const Nanos holds : {3 * kMillisecond, 10 * kMillisecond, 30 * kMillisecond}) {
      SCOPED_TRACE(fmt::format("{} {}", ports, holds));
      PlayedChain chain(1);
      chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
        const bool held = hop == PlayedChain::kFirewall && PlayedChain::serial(datagram) % 10 == 0;
        if (held) chain.deliver(hop, datagram, holds);
        return held;
      };
      chain.tap(0).kill();
      chain.world.run_for(2 * kSecond);
      chain.tap(0).start();
      chain.world.run_for(200 * kMillisecond);
      chain.send([&](uint32_t nth) { return PlayedChain::packet(nth, kPort + nth % ports); }, kMillisecond,
                 2 * kSecond);
      EXPECT_THAT(chain.findings(), IsEmpty());
      uint64_t vouched_for = 0;
      for (const Verdict& verdict : chain.saved().verdicts)
        vouched_for += vouches(verdict) ? verdict.packets : 0;
      EXPECT_GE(vouched_for, 2000 - kLostToARestart);
    }
  }
}

}  // namespace
}  // namespace cw::lab::stand_ins_test
