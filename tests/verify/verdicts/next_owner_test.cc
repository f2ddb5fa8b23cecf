// What a chain's next owner must know of the time before its checkpoint.
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {
namespace {

using Datagram = PlayedChain::Datagram;
using testing::ElementsAre;
using testing::Pair;

constexpr uint32_t kFirstHeld = 1'000'000;

// A link holds some packets of their own connection, and delivers each after every one of the delays.
class NextOwner : public testing::TestWithParam<int> {
 protected:
  PlayedChain::Counts findings(uint32_t held, const std::vector<Nanos>& delays) {
    chain.play = [&](size_t hop, const Datagram& datagram) {
      if (hop != PlayedChain::kLastLink || PlayedChain::serial(datagram) < kFirstHeld) return false;
      for (const Nanos delay : delays) chain.deliver(hop, datagram, delay);
      return true;
    };
    for (uint32_t nth = 0; nth < held; ++nth)
      chain.world.after(kSecond + nth * kSecond / held,
                        [=, this] { chain.send(PlayedChain::packet(kFirstHeld + nth, 5000)); });
    chain.world.after(GetParam() * kMillisecond, [this] { chain.verifier->restart(); });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 2 * kMillisecond, 22 * kSecond);
    return chain.findings();
  }

  PlayedChain chain;
};

TEST_P(NextOwner, AReplayOfAPacketThatCameLateIsTold) {
  EXPECT_THAT(findings(20, {2 * kSecond, 17 * kSecond}),
              ElementsAre(Pair("drop dpi>exit", 20), Pair("inject dpi>exit", 20)));
}

TEST_P(NextOwner, MoreLatePacketsThanACheckpointListsAreEachToldOnce) {
  EXPECT_THAT(findings(6000, {12 * kSecond}), ElementsAre(Pair("drop dpi>exit", 6000)));
}

TEST_P(NextOwner, ThoseThatAreNotListedExcuseNoMoreThanTheirNumber) {
  PlayedChain::Counts found = findings(6000, {12 * kSecond, 17 * kSecond});
  EXPECT_EQ(found["drop dpi>exit"], 6000);
  EXPECT_THAT(found["inject dpi>exit"], testing::AllOf(testing::Ge(4096), testing::Le(6000)));
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, NextOwner, testing::Values(7000, 10'000, 13'500));

TEST(OldPath, ThatClosedLongAgoOnAnIdleChainExcusesNothingUnderANewOwner) {
  PlayedChain chain;
  const auto hear = [&] {
    chain.verifier->program<SimVerifier>()->service.expect_old_packets(1, chain.verifier->now());
  };
  hear();
  chain.world.run_for(20 * kSecond);
  chain.verifier->kill();
  chain.deliver(PlayedChain::kLastLink, PlayedChain::packet(1));
  chain.world.run_for(2 * kSecond);
  chain.verifier->start();
  hear();
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("inject dpi>exit", 1)));
}

}  // namespace
}  // namespace cw::lab
