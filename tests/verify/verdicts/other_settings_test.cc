// A witness with no log of the chain's settings still sends packets the same way, since a path never changes.
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::other_settings_test {
namespace {

class OtherSettings : public testing::Test {
 protected:
  void change_settings() {
    Random random(1);
    chain.rotate_key(random);
    chain.world.run_for(6 * kSecond);
  }

  // The firewall's witness is away for 10 s. This long after it left, a packet turns up at the exit.
  PlayedChain::Counts findings_of_an_extra_packet(Nanos after) {
    chain.tap(PlayedChain::kFirewall).kill();
    chain.deliver(PlayedChain::kLastLink, PlayedChain::packet(1), after);
    chain.world.run_for(10 * kSecond);
    chain.tap(PlayedChain::kFirewall).start();
    return chain.findings();
  }

  const PlayedChain::Counts injected{{"inject dpi>exit", 1}};
  PlayedChain chain;
};

TEST_F(OtherSettings, ExcuseNothingOnOtherLinks) {
  change_settings();
  EXPECT_EQ(findings_of_an_extra_packet(5 * kSecond), injected);
}

TEST_F(OtherSettings, ExcuseNothingOnceItsLogHasBegunAndALinksLimitIsOver) {
  change_settings();
  EXPECT_EQ(findings_of_an_extra_packet(14 * kSecond), injected);
}

TEST_F(OtherSettings, DoNotExistIfTheChainHasNeverChanged) {
  EXPECT_EQ(findings_of_an_extra_packet(5 * kSecond), injected);
}

}  // namespace
}  // namespace cw::lab::other_settings_test
