// A hop holds one connection's packets for just over the limit while others pass, and alters one of them.
#include "lab/check/findings.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::late_neighbours_test {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::Pair;

constexpr uint32_t kFirstSlow = 1'000'000;
constexpr uint32_t kAltered = kFirstSlow + 80;
constexpr uint16_t kSlowPort = 20001;

PlayedChain::Counts findings_at(size_t slow_hop, Nanos held, Nanos gap) {
  PlayedChain chain;
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    if (hop != slow_hop || serial < kFirstSlow) return false;
    chain.deliver(hop, serial == kAltered ? PlayedChain::packet(2 * kFirstSlow, kSlowPort) : datagram, held);
    return true;
  };
  uint32_t serial = 0;
  chain.every(20 * kMillisecond, 13 * kSecond, [&] { chain.send(PlayedChain::packet(++serial)); });
  Nanos sent = 0;
  chain.send(
      [&](uint32_t nth) {
        if (kFirstSlow + nth == kAltered) sent = chain.tap(0).steady_wall();
        return PlayedChain::packet(kFirstSlow + nth, kSlowPort);
      },
      gap, 12 * kSecond);
  const PlayedChain::Counts findings = chain.findings();
  EXPECT_FALSE(vouches(chain.block_of(kSlowPort, sent)));
  return findings;
}

// An altered form that no missing packet is near enough for is an injection.
TEST(LateNeighbours, OfAPacketThatAFirewallAltersAreNotAccused) {
  for (const Nanos held : {420 * kMillisecond, 500 * kMillisecond}) {
    for (const Nanos gap : {30 * kMillisecond, 100 * kMillisecond}) {
      EXPECT_THAT(findings_at(PlayedChain::kFirewall, held, gap),
                  ElementsAre(Pair(AnyOf("modify firewall", "inject firewall"), 1)))
          << held << " " << gap;
    }
  }
}

// The altered form comes so late that another held packet is taken for it, whose own arrival is then a
// sequel.
TEST(LateNeighbours, OfOneThatALinkAltersAreOnlyDropped) {
  EXPECT_THAT(findings_at(2, 1100 * kMillisecond, 30 * kMillisecond),
              ElementsAre(Pair("drop firewall>ids", 399), Pair("modify firewall>ids", 1),
                          Pair("sequel inject firewall>ids", 1)));
}

}  // namespace
}  // namespace cw::lab::late_neighbours_test
