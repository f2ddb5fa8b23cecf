// A firewall blocks a packet, and a link leads its copy round that firewall.
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::blocked_copies_test {
namespace {

constexpr uint32_t kCopied = 1'000'000;
constexpr uint16_t kPort = 20001;

TEST(BlockedCopies, N1425_GiveACopysBlockItsReason) {
  PlayedChain chain(1, {}, [](pb::Chain& settings) { settings.set_flows(pb::FLOWS_CONNECTION); });
  int copies = 0;
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    if (PlayedChain::serial(datagram) != kCopied) return false;
    if (hop != 0 || ++copies != 2) return hop == PlayedChain::kFirewall;
    chain.deliver(2, datagram);
    return true;
  };
  uint32_t serial = 0;
  chain.every(20 * kMillisecond, 10 * kSecond, [&] { chain.send(PlayedChain::packet(++serial)); });
  chain.world.run_for(kSecond);
  chain.send([](uint32_t /*nth*/) { return PlayedChain::packet(kCopied, kPort); }, 450 * kMillisecond,
             kSecond);
  EXPECT_EQ(chain.findings().size(), 1);
  EXPECT_EQ(std::ranges::count(chain.saved().verdicts, Reason::kNoEvidence, &Verdict::reason), 0);
  EXPECT_GT(std::ranges::count(chain.saved().verdicts, Reason::kIdenticalCopies, &Verdict::reason), 0);
}

}  // namespace
}  // namespace cw::lab::blocked_copies_test
