// A link alters the first of several tries, whose retries then take its place.
#include "lab/check/findings.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::altered_retries_test {
namespace {

// At some of these moments a block ends within the run that has the altered packet.
TEST(AlteredRetries, N2501_TheFindingIsNotPutInALaterBlock) {
  constexpr Nanos kRetry = 300 * kMillisecond;
  Rig rig({.rate = 20, .flows = pb::FLOWS_CHAIN});
  for (uint32_t moment = 0; moment < 200; ++moment) {
    rig.run_traffic(6 * kSecond + moment * 7 * kMillisecond);
    for (int nth = 0; nth < 3; ++nth) {
      rig.send(kCall, 1'000'000 + moment,
               nth == 0 ? std::optional(Tamper{Attack::kModify, 0}) : std::nullopt);
      rig.run_traffic(moment % 2 == 0 ? kRetry : 2 * kRetry);
    }
  }
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

// The firewall blocks one of three tries, and the link below changes the second's envelope. Nothing overtakes
// them. At some of these moments a block ends after the first.
TEST(AlteredRetries, N7102_ARangeOnAQuietChainHasTheHarmedCopysBlock) {
  for (uint32_t moment = 0; moment < 48; ++moment) {
    PlayedChain chain(1, {}, [](pb::Chain& settings) { settings.set_flows(pb::FLOWS_CHAIN); });
    uint32_t nth = 0;
    chain.play = [&](size_t hop, PlayedChain::Datagram datagram) {
      if (PlayedChain::serial(datagram) != 1) return false;
      if (hop != 2 || nth != 1) return hop == PlayedChain::kFirewall && nth == moment % 2 * 2;
      datagram[1] ^= 1;
      chain.deliver(hop, datagram);
      return true;
    };
    chain.send(PlayedChain::packet(0, 1));
    chain.world.run_for((600 + moment / 2 * 40) * kMillisecond);
    Nanos harmed = 0;
    for (; nth < 3; ++nth) {
      if (nth == 1) harmed = chain.tap(0).wall();
      chain.send(PlayedChain::packet(1));
      chain.world.run_for(255 * kMillisecond);
    }
    EXPECT_THAT(chain.findings(), testing::Not(testing::IsEmpty()));
    const Verdict home = chain.block_of(20000, harmed);
    for (const Verdict& verdict : chain.saved().verdicts) {
      EXPECT_TRUE(verdict.findings.empty() || verdict.flow == kStrayFlow || in_range(verdict, home))
          << moment;
    }
  }
}

}  // namespace
}  // namespace cw::lab::altered_retries_test
