#include "lab/check/findings.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {
namespace {

using testing::IsEmpty;

constexpr uint32_t kMarked = 777'777;
constexpr uint16_t kPort = 20001;

// One copy passes a dead tagger, whose new log has the next.
struct Story {
  Nanos gap;
  Nanos others;                      // How far apart the other packets are.
  Nanos ids_takes;                   // For each packet.
  std::optional<size_t> dropped_at;  // The hop that drops the second copy.
  Nanos firewall_holds = 0;          // The first copy, which others then overtake.

  bool block_is_vouched_for() const {
    PlayedChain chain(1);
    chain.passive = true;
    size_t copies = 0;
    size_t entered = 0;
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      if (hop == dropped_at && PlayedChain::serial(datagram) == kMarked && ++copies == 2) return true;
      if (hop == PlayedChain::kFirewall && PlayedChain::serial(datagram) == kMarked && ++entered == 1) {
        chain.deliver(hop, datagram, PlayedChain::kHopTime + firewall_holds);
        return true;
      }
      if (hop == 3) chain.deliver(hop, datagram, ids_takes);
      return hop == 3;
    };
    uint32_t serial = 0;
    chain.every(others, 8 * kSecond, [&] { chain.send(PlayedChain::packet(++serial)); });
    chain.world.run_for(2 * kSecond);
    chain.tap(0).kill();
    chain.world.run_for(2 * kSecond);
    chain.send(PlayedChain::packet(kMarked, kPort));
    chain.world.run_for(2 * kMillisecond);
    chain.tap(0).start();
    chain.world.run_for(gap - 2 * kMillisecond);
    const Nanos sent = chain.tap(0).steady_wall();
    chain.send(PlayedChain::packet(kMarked, kPort));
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

TEST(StandIns, TheFirstBlockAfterARestartIsStillVouchedFor) {
  for (const Nanos gap : {20 * kMillisecond, 150 * kMillisecond})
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
      EXPECT_EQ(vouched_for, 2000);
    }
  }
}

}  // namespace
}  // namespace cw::lab
