// Trouble in one place costs no finding, and no finding's name, in another.
#include "lab/traffic/rewrite.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr uint32_t kForged = 60'000'000;

TEST(Excuses, H107_FindingsKeepTheirConnectionsWhileTheExitIsDown) {
  PlayedChain chain;
  uint32_t sent = 0;
  uint16_t forged = 0;
  chain.every(170 * kMillisecond, 33 * kSecond, [&] { chain.send(PlayedChain::packet(++sent)); });
  chain.every(kSecond, 30 * kSecond, [&] {
    chain.send(PlayedChain::packet(++sent, ++forged));
    chain.deliver(2, PlayedChain::packet(kForged, forged), 4 * kMillisecond);
  });
  chain.world.after(10 * kSecond, [&] { chain.tap(PlayedChain::kExit).kill(); });
  chain.world.after(23 * kSecond, [&] { chain.tap(PlayedChain::kExit).start(); });
  chain.world.run_for(33 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject firewall>ids", 30)));
  for (const Verdict& verdict : chain.saved().verdicts) {
    for (const Finding& finding : verdict.findings) EXPECT_TRUE(finding.connection);
  }
}

TEST(Excuses, H115_U7_ABusyFirewallsForgeriesAreToldAfterAReplay) {
  PlayedChain chain;
  chain.play = [](size_t hop, const PlayedChain::Datagram& packet) {
    return hop == PlayedChain::kFirewall && PlayedChain::serial(packet) % 4 != 0;
  };
  uint32_t sent = 0;
  uint16_t forged = 0;
  chain.every(kMillisecond, 40 * kSecond, [&] { chain.send(PlayedChain::packet(++sent)); });
  chain.world.run_for(30 * kSecond);
  chain.verifier->restart();
  chain.every(kSecond, 10 * kSecond,
              [&] { chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(kForged, ++forged)); });
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject firewall", 10)));
}

TEST(Excuses, H215_OnlyADeclaredQueueMayMarkCongestion) {
  for (const size_t link : {0, 2}) {
    PlayedChain chain(1, {}, [](pb::Chain& settings) { settings.mutable_tagger()->add_queues("eth0"); });
    const auto marked = [](const PlayedChain::Datagram& datagram, uint8_t ecn) {
      const auto frame = datagram.begin() + packet::kVxlanSize;
      Frame bytes = rewritten(Frame(frame, datagram.end()), [&](Frame& each) { each[kIpAt + 1] = ecn; });
      bytes.insert(bytes.begin(), datagram.begin(), frame);
      return bytes;
    };
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      const bool marks = hop == link && PlayedChain::serial(datagram) % 100 == 50;
      if (marks) chain.deliver(hop, marked(datagram, 3));
      return marks;
    };
    chain.send([&](uint32_t nth) { return marked(PlayedChain::packet(nth), 2); }, 5 * kMillisecond,
               5 * kSecond);
    EXPECT_EQ(chain.findings(),
              (link == 0 ? PlayedChain::Counts() : PlayedChain::Counts{{"modify firewall>ids", 10}}));
    for (const Verdict& verdict : chain.saved().verdicts)
      EXPECT_TRUE(link > 0 || verdict.outcome == Outcome::kClean || verdict.intact);
  }
}

}  // namespace
}  // namespace cw::lab
