// A guess vouches for nothing: neither at what a function made of a packet, nor at its having blocked one.
#include <set>

#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::guesses_test {
namespace {

using testing::Contains;
using testing::Pair;
using testing::SizeIs;
using Datagram = PlayedChain::Datagram;

constexpr uint16_t kFirst = 20000;
constexpr uint16_t kSecondPort = 20001;
constexpr uint16_t kTranslated = 10000;  // Is added to each port.
constexpr uint32_t kForged = 777'777;

bool names(const std::vector<Verdict>& verdicts, uint16_t port) {
  return std::ranges::any_of(verdicts, [&](const Verdict& verdict) {
    return std::ranges::any_of(verdict.findings, [&](const Finding& finding) {
      return finding.connection && finding.connection->dest_port % kTranslated == port % kTranslated;
    });
  });
}

// Two connections take turns. The NAT keeps a packet of the first, and 200 ms later adds one to the second.
TEST(ANatThatDropsAndForges, V112_LeavesNeitherConnectionClean) {
  for (const bool may_drop : {false, true}) {
    for (const uint32_t kept : {1000, 1030, 1060}) {
      SCOPED_TRACE(fmt::format("may drop {} keeps {}", may_drop, kept));
      PlayedChain chain(1, {"nat"},
                        [&](pb::Chain& settings) { settings.mutable_functions(0)->set_may_drop(may_drop); });
      chain.world.run_for(30 * kSecond);
      Nanos dropped = 0;
      chain.play = [&](size_t hop, const Datagram& datagram) {
        if (hop != PlayedChain::kFirewall) return false;
        const uint32_t serial = PlayedChain::serial(datagram);
        if (serial != kept) {
          chain.deliver(hop, PlayedChain::packet(serial, kFirst + serial % 2 + kTranslated));
          return true;
        }
        dropped = chain.tap(0).steady_wall();
        chain.deliver(hop, PlayedChain::packet(kForged, kSecondPort + kTranslated), 205 * kMillisecond);
        return true;
      };
      chain.send([](uint32_t nth) { return PlayedChain::packet(nth, kFirst + nth % 2); }, 5 * kMillisecond,
                 10 * kSecond);
      EXPECT_THAT(chain.findings(), Contains(Pair("modify firewall", 1)));
      EXPECT_FALSE(vouches(chain.block_of(kFirst, dropped)));
      EXPECT_FALSE(vouches(chain.block_of(kSecondPort, dropped + 205 * kMillisecond)));
      EXPECT_TRUE(names(chain.saved().verdicts, kSecondPort));
    }
  }
}

// Two connections take turns. The NAT alters a packet of the first, and drops the next, while it holds that
// one.
TEST(ANatThatDropsAndAlters, N8152_IsNotSaidToForge) {
  constexpr uint32_t kAltered = 1000;
  PlayedChain chain(1, {"nat"},
                    [](pb::Chain& settings) { settings.mutable_functions(0)->set_may_drop(false); });
  chain.world.run_for(30 * kSecond);
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != PlayedChain::kFirewall) return false;
    const uint32_t serial = PlayedChain::serial(datagram);
    if (serial == kAltered + 1) return true;
    chain.deliver(
        hop, PlayedChain::packet(serial == kAltered ? kForged : serial, kFirst + serial % 2 + kTranslated),
        20 * kMillisecond);
    return true;
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth, kFirst + nth % 2); }, 5 * kMillisecond,
             10 * kSecond);
  std::multiset<std::pair<Kind, int>> told;
  for (const Verdict& verdict : chain.saved().verdicts) {
    for (const Finding& finding : verdict.findings)
      told.emplace(finding.kind, finding.connection ? finding.connection->dest_port % kTranslated : -1);
  }
  EXPECT_THAT(told, testing::UnorderedElementsAre(Pair(Kind::kModify, kFirst % kTranslated),
                                                  Pair(Kind::kDrop, kSecondPort % kTranslated)));
}

// The firewall seems to block one packet of a stream. So much later it is past the firewall, by some way.
struct LatePacket {
  enum Way : uint8_t { kArrives, kLedRound, kDropped, kAltered };

  Way way = kArrives;
  uint32_t serial = 0;
  bool moves = false;  // The chain, just after the packet has turned up.

  static constexpr Nanos kLate = 600 * kMillisecond;

  // Whether its block was still open by then, and whether that was vouched for.
  std::pair<bool, bool> play() const {
    PlayedChain chain;
    Nanos sent = 0;
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (PlayedChain::serial(datagram) != serial) return false;
      if (hop == 0) sent = chain.tap(0).steady_wall();
      if (hop == 0 && moves)
        chain.world.after(kLate + 350 * kMillisecond, [&] { chain.verifier->restart(); });
      if (hop == PlayedChain::kFirewall) chain.deliver(way == kLedRound ? 2 : hop, datagram, kLate);
      if (hop == 4 && way == kAltered) chain.deliver(hop, PlayedChain::packet(kForged, kFirst));
      return hop == PlayedChain::kFirewall || (hop == 4 && way >= kDropped);
    };
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth, kFirst); }, 2 * kMillisecond, 6 * kSecond);
    EXPECT_THAT(chain.findings(), SizeIs(way == kArrives ? 0 : 1));
    const Verdict block = chain.block_of(kFirst, sent);
    return {block.last_time > sent + kLate, vouches(block)};
  }
};

TEST(ABlockThatIsStillOpen, K3_IsVouchedForOnlyIfItsLatePacketArrives) {
  using enum LatePacket::Way;
  for (const LatePacket::Way way : {kArrives, kLedRound, kDropped, kAltered}) {
    int open = 0;
    for (uint32_t serial = 800; serial < 1550; serial += 25) {
      const auto [was_open, is_vouched] = LatePacket{way, serial, way != kArrives && serial % 2 == 1}.play();
      open += was_open ? 1 : 0;
      if (was_open || way == kArrives) {
        EXPECT_EQ(is_vouched, way == kArrives) << int{way} << " " << serial;
      }
    }
    EXPECT_GE(open, 4);
  }
}

}  // namespace
}  // namespace cw::lab::guesses_test
