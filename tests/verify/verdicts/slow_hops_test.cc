// A slow hop still holds queries from before a tap's new log when their identical retries enter it.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::slow_hops_test {
namespace {

using Datagram = PlayedChain::Datagram;

constexpr uint32_t kFirstQuery = 1'000'000;
constexpr Nanos kFault = 5 * kSecond;

uint16_t port_of(uint32_t nth) { return 1000 + nth % 30'000; }
Datagram numbered(uint32_t nth) { return PlayedChain::packet(nth, port_of(nth)); }
bool vouches(const Verdict& verdict) { return verdict.outcome == Outcome::kClean || verdict.intact; }

// The hop takes 1.7 s, and keeps order. Ten queries a second are tried again every 1.5 s.
PlayedChain::Counts findings_after_new_key(size_t slow_hop, int tries, std::optional<uint32_t> dropped = {}) {
  PlayedChain chain;
  Random random(1);
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop == slow_hop && PlayedChain::serial(datagram) != dropped)
      chain.deliver(hop, datagram, 1700 * kMillisecond);
    return hop == slow_hop;
  };
  for (uint32_t query = 0; query < 150; ++query) {
    for (int nth = 0; nth < tries; ++nth)
      chain.world.after((100 * query + 1500 * nth + 7) * kMillisecond,
                        [&, query] { chain.send(numbered(kFirstQuery + query)); });
  }
  chain.world.after(kFault, [&] { chain.rotate_key(random); });
  chain.send(numbered, 20 * kMillisecond, 22 * kSecond);
  return chain.findings();
}

TEST(SlowHops, N1021_RetriesAfterANewKeyAccuseNothing) {
  int wrong = 0;
  for (const size_t hop : {0, 1, 2, 6}) {
    for (const int tries : {2, 3, 4}) wrong += !findings_after_new_key(hop, tries).empty();
  }
  EXPECT_EQ(wrong, 0);
}

TEST(SlowHops, N1021_ADropAmongThoseRetriesIsToldAlone) {
  const PlayedChain::Counts expected{{"drop dpi>exit", 1}};
  int wrong = 0;
  for (const uint32_t dropped : {280, 320, 380, 420, 600})
    wrong += findings_after_new_key(PlayedChain::kLastLink, 2, dropped) != expected;
  EXPECT_EQ(wrong, 0);
}

TEST(SlowHops, APacketThatIsOvertakenJustAfterANewKeyIsNotVouchedFor) {
  constexpr uint32_t kHeld = 300;
  PlayedChain chain;
  Random random(1);
  chain.play = [&](size_t hop, const Datagram& datagram) {
    const bool held = hop == PlayedChain::kLastLink && PlayedChain::serial(datagram) == kHeld;
    if (held) chain.deliver(hop, datagram, 950 * kMillisecond);
    return held;
  };
  chain.world.after(kFault, [&] { chain.rotate_key(random); });
  const Nanos sent = chain.tap(0).wall() + 6 * kSecond;
  chain.send(numbered, 20 * kMillisecond, 12 * kSecond);
  chain.findings();
  EXPECT_FALSE(vouches(chain.block_of(port_of(kHeld), sent)));
}

TEST(SlowHops, ARetryThatIsDroppedAfterARestartIsNotVouchedFor) {
  for (const size_t link : {0, 2, 6}) {
    for (const Nanos gap : {kMillisecond, 5 * kMillisecond, 50 * kMillisecond, 700 * kMillisecond}) {
      for (const Nanos delay : {1200 * kMillisecond, 2400 * kMillisecond}) {
        PlayedChain chain;
        int tries = 0;
        Nanos sent = 0;
        chain.play = [&](size_t hop, const Datagram& datagram) {
          if (hop == link && (PlayedChain::serial(datagram) != kFirstQuery || ++tries == 1))
            chain.deliver(hop, datagram, delay);
          return hop == link;
        };
        const auto ask = [&] {
          sent = chain.tap(0).wall();
          chain.send(numbered(kFirstQuery));
        };
        chain.world.after(kFault - 20 * kMillisecond, ask);
        chain.world.after(kFault, [&] { chain.tap(link / 2 + 1).restart(); });
        chain.world.after(kFault + delay - 220 * kMillisecond, ask);
        chain.send(numbered, gap, 12 * kSecond);
        chain.findings();
        EXPECT_FALSE(vouches(chain.block_of(port_of(kFirstQuery), sent)))
            << link << " " << gap << " " << delay;
      }
    }
  }
}

}  // namespace
}  // namespace cw::lab::slow_hops_test
