// What a verifier tells the ledger beside a verdict's outcome: that an excuse hid a deed, and what a tagger
// shed.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/played_chain.h"
#include "verify/chain_clock.h"
#include "verify/step.h"

namespace cw::lab::suspects_test {
namespace {

using Datagram = PlayedChain::Datagram;

constexpr size_t kIds = 2;           // Its tap's place,
constexpr size_t kLinkAboveIds = 2;  // and the hops.
constexpr size_t kLinkBelowIds = 4;

// The IDS's witness is in the kernel. It is down for a second, in which `deed` is done.
size_t suspects_after(
    uint64_t seed, const std::function<void(PlayedChain&)>& deed, Nanos between_packets = 5 * kMillisecond,
    const std::function<void(pb::Chain&)>& edit = [](pb::Chain&) {}) {
  PlayedChain chain(seed, {}, [&](pb::Chain& settings) {
    edit(settings);
    settings.mutable_functions(1)->mutable_witness()->add_points("ids:tx");
    settings.mutable_functions(1)->mutable_witness()->add_return_points("ids:rx");
  });
  uint32_t sent = 0;
  chain.every(between_packets, 22 * kSecond, [&] { chain.send(PlayedChain::packet(++sent)); });
  chain.world.run_for(12 * kSecond + static_cast<Nanos>(seed) * 37 * kMillisecond);
  chain.tap(kIds).kill();
  chain.world.run_for(500 * kMillisecond);
  deed(chain);
  chain.world.run_for(500 * kMillisecond);
  chain.tap(kIds).start();
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
  return std::ranges::count_if(chain.saved().verdicts, &Verdict::suspect);
}

TEST(Suspects, Q11_APlainRestartLeavesNone) {
  for (uint64_t seed = 1; seed <= 10; ++seed) EXPECT_EQ(suspects_after(seed, [](PlayedChain&) {}), 0) << seed;
}

TEST(Suspects, N8086_NorDoesOneOfABusyChainWithASlowLink) {
  for (const Nanos delay : {20 * kMillisecond, 100 * kMillisecond, 300 * kMillisecond}) {
    const auto slow_down = [delay](PlayedChain& chain) {
      chain.play = [&chain, delay](size_t hop, const Datagram& datagram) {
        if (hop == kLinkAboveIds) chain.deliver(hop, datagram, delay);
        return hop == kLinkAboveIds;
      };
    };
    for (uint64_t seed = 1; seed <= 3; ++seed)
      EXPECT_EQ(suspects_after(seed, slow_down, 500 * kMicrosecond), 0) << delay << ", " << seed;
  }
}

TEST(Suspects, Q11_NorIfAHopBelowIsSlowOrPacketsHaveCopies) {
  for (const size_t slow : {kLinkAboveIds, kLinkAboveIds + 1, kLinkBelowIds}) {
    for (const Nanos delay : {20 * kMillisecond, 300 * kMillisecond, 2500 * kMillisecond}) {
      const auto slow_down = [=](PlayedChain& chain) {
        chain.play = [=, &chain](size_t hop, const Datagram& datagram) {
          if (hop == slow) chain.deliver(hop, datagram, delay);
          return hop == slow;
        };
        chain.every(30 * kMillisecond, 4 * kSecond, [&chain] { chain.send(PlayedChain::packet(0, 4000)); });
      };
      for (const Nanos between_packets : {5 * kMillisecond, 500 * kMicrosecond})
        EXPECT_EQ(suspects_after(1, slow_down, between_packets), 0)
            << slow << ", " << delay << ", " << between_packets;
    }
  }
}

TEST(Suspects, Q11_AnInjectionThatARestartExcusesLeavesOne) {
  const auto inject = [](PlayedChain& chain) {
    chain.deliver(kLinkBelowIds, PlayedChain::packet(9'999'999, 4000));
  };
  for (uint64_t seed = 1; seed <= 3; ++seed) EXPECT_EQ(suspects_after(seed, inject), 1) << seed;
}

void drop(PlayedChain& chain) {
  chain.play = [done = false](size_t hop, const Datagram&) mutable {
    return hop == kLinkBelowIds && !std::exchange(done, true);
  };
}

TEST(Suspects, Q11_SoDoesADrop) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    for (const Nanos between_packets : {5 * kMillisecond, 200 * kMicrosecond})
      EXPECT_EQ(suspects_after(seed, drop, between_packets), 1) << seed << ", " << between_packets;
  }
}

TEST(Suspects, Q11_ButNotOneThatMayBeMinor) {
  const auto switched = [](pb::Chain& settings) { settings.mutable_functions(2)->set_switched(true); };
  const auto queued = [](pb::Chain& settings) {
    settings.mutable_functions(1)->mutable_witness()->add_queues("eth0");
  };
  EXPECT_EQ(suspects_after(1, drop, 5 * kMillisecond, switched), 0);
  EXPECT_EQ(suspects_after(1, drop, 5 * kMillisecond, queued), 0);
}

// Each packet that was inside the link as the witness came back is doubted, and so may stand for one that is
// extra.
TEST(Suspects, Open_Q11_SoDoesAnInjectionBesideASlowLink) {
  const auto inject = [](PlayedChain& chain) {
    chain.play = [&chain](size_t hop, const Datagram& datagram) {
      if (hop == kLinkAboveIds) chain.deliver(hop, datagram, 300 * kMillisecond);
      return hop == kLinkAboveIds;
    };
    chain.deliver(kLinkBelowIds, PlayedChain::packet(9'999'999, 4000));
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(suspects_after(1, inject, 500 * kMicrosecond), 1), "suspects");
}

TEST(ShedPackets, V701_AreCountedOnceWhetherOrNotALaterTapSawThem) {
  for (const bool is_seen : {false, true}) {
    PlayedChain chain;
    sim::Process& tagger = chain.tap(0);
    for (uint32_t nth = 1; nth <= 300; ++nth, chain.world.run_for(10 * kMillisecond)) {
      if (nth <= 100 || nth > 200) {
        chain.send(PlayedChain::packet(nth));
        continue;
      }
      tagger.program<SimTap>()->tap().add_lapse(
          {tap::Lapse::Kind::kUnlogged, tap::Side::kIn, tagger.now(), tagger.now(), 1, 1});
      if (is_seen) chain.deliver(0, PlayedChain::packet(nth));
    }
    EXPECT_THAT(chain.findings(), testing::IsEmpty());
    uint64_t packets = 0;
    for (const Verdict& verdict : chain.saved().verdicts) packets += verdict.packets;
    EXPECT_EQ(packets, 300) << is_seen;
  }
}

TEST(VerdictCounts, V704_LeaveOutLabelledFindings) {
  verify::VerdictCounts counts;
  counts.add(Verdict{
      .findings = {{.packets = 1}, {.packets = 2, .congestion = true}, {.packets = 4, .switched = true}}});
  EXPECT_EQ(counts.found_packets[0], 1);
}

TEST(ChainsClock, V702_IsNoneThatIsWrongAlone) {
  EXPECT_EQ(verify::chains_clock({45 * kSecond, 7}, 0), 7);
  EXPECT_EQ(verify::chains_clock({7, -45 * kSecond}, 0), 7);
  EXPECT_EQ(verify::chains_clock({7, 7}, 45 * kSecond), 7);
  EXPECT_EQ(verify::chains_clock({45 * kSecond}, 0), 45 * kSecond);
  EXPECT_EQ(verify::skew_ms(45 * kSecond, 3 * kMillisecond), 44'990);
  EXPECT_EQ(verify::skew_ms(99 * kMillisecond, 0), 0);
}

}  // namespace
}  // namespace cw::lab::suspects_test
