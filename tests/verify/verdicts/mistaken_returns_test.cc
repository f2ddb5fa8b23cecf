// A witness that sees a packet leave before it enters may take it for an earlier, blocked copy's return.
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::mistaken_returns_test {
namespace {

using Datagram = PlayedChain::Datagram;

constexpr uint16_t kPort = 4500;
constexpr uint32_t kFirstCopy = 200;
constexpr uint32_t kSecondCopy = 800;
constexpr size_t kInnerLink = 4;

enum class Deed : uint8_t { kNone, kDrop, kModify };

// The firewall blocks the first copy, and passes the second 3 s later. That one and the next packet are seen
// leaving first, so the witness does not list it as blocked. Returns its block, once `link` has done the
// deed.
Verdict block_of_second_copy(PlayedChain& chain, Deed deed, size_t link, Nanos slow_link) {
  chain.play = [&chain, deed, link, slow_link, copies = 0](size_t hop, const Datagram& datagram) mutable {
    const bool is_copy = PlayedChain::serial(datagram) == kFirstCopy;
    if (!is_copy && PlayedChain::serial(datagram) != kSecondCopy + 1) return false;
    if (hop == 0 && (!is_copy || ++copies == 2)) {
      chain.deliver(PlayedChain::kFirewall, datagram);
      chain.deliver(hop, datagram, 2 * kMillisecond);
      return true;
    }
    if (hop == 2) chain.deliver(hop, datagram, slow_link);
    const bool harmed = is_copy && hop == link && deed != Deed::kNone;
    if (harmed && deed == Deed::kModify) chain.deliver(hop, PlayedChain::packet(777'777, kPort));
    return hop == PlayedChain::kFirewall || hop == 2 || harmed;
  };
  Nanos sent = 0;
  chain.send(
      [&](uint32_t nth) {
        if (nth == kSecondCopy) sent = chain.tap(0).steady_wall();
        return PlayedChain::packet(nth == kSecondCopy ? kFirstCopy : nth, kPort);
      },
      5 * kMillisecond, 7 * kSecond);
  chain.findings();
  return chain.block_of(kPort, sent);
}

TEST(AMistakenReturn, ThatIsHarmedFurtherDownSpoilsItsOwnBlock) {
  for (const Deed deed : {Deed::kDrop, Deed::kModify}) {
    for (const size_t link : {kInnerLink, PlayedChain::kLastLink}) {
      for (const Nanos slow_link : {PlayedChain::kHopTime, 30 * kMillisecond, 300 * kMillisecond}) {
        SCOPED_TRACE(testing::Message() << static_cast<int>(deed) << " " << link << " " << slow_link);
        PlayedChain chain;
        EXPECT_FALSE(vouches(block_of_second_copy(chain, deed, link, slow_link)));
        EXPECT_THAT(chain.findings(), testing::SizeIs(1));
      }
    }
  }
}

TEST(AMistakenReturn, ThatArrivesCostsItsBlockNothing) {
  PlayedChain chain;
  EXPECT_TRUE(vouches(block_of_second_copy(chain, Deed::kNone, kInnerLink, PlayedChain::kHopTime)));
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
}

}  // namespace
}  // namespace cw::lab::mistaken_returns_test
