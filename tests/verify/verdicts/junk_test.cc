// A flood of packets that the tagger never saw is told, and hides nothing.
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab {
namespace {

using Datagram = PlayedChain::Datagram;
using testing::ElementsAre;
using testing::Pair;

constexpr uint32_t kFirstJunk = 1'000'000;
constexpr uint16_t kOwnPort = 20000;
constexpr size_t kLink = 4;  // From the IDS to the DPI.

class Junk : public testing::Test {
 protected:
  // The simulator counts no CPU, so memory stands for what a packet costs.
  void SetUp() override { service().limit_memory(64 << 20); }

  verify::VerifierService& service() { return chain_.verifier->program<SimVerifier>()->service; }

  // The tenant sends 500 packets a second meanwhile.
  void flood(int each_millisecond, Nanos time, uint16_t port = 7) {
    chain_.every(kMillisecond, time, [=, this] {
      for (int i = 0; i < each_millisecond; ++i)
        chain_.deliver(kLink, PlayedChain::packet(kFirstJunk + junk_++, port));
    });
    chain_.send([](uint32_t nth) { return PlayedChain::packet(nth, kOwnPort); }, 2 * kMillisecond, time);
  }

  // Two seconds into the flood.
  void tamper() {
    chain_.play = [this](size_t hop, Datagram datagram) {
      const uint32_t serial = PlayedChain::serial(datagram);
      if (hop == kLink && serial == 1100) {
        alter_frame(datagram);
        chain_.deliver(kLink, datagram);
        return true;
      }
      if (hop == 2 && serial == 1200) chain_.deliver(kLink, datagram);
      return (hop == 2 && serial == 1200) || (hop == PlayedChain::kLastLink && serial == 1000);
    };
  }

  void expect_each_deed_once() {
    EXPECT_THAT(chain_.findings(),
                ElementsAre(Pair("drop dpi>exit", 1), Pair("inject ids>dpi", junk_),
                            Pair("modify ids>dpi", 1), Pair(testing::StartsWith("reroute"), 1)));
    EXPECT_EQ(service().stats().backlogs_skipped, 0);
  }

  PlayedChain chain_;
  uint32_t junk_ = 0;
};

TEST_F(Junk, H901_HidesNoDeed) {
  tamper();
  flood(50, 3 * kSecond);
  expect_each_deed_once();
}

TEST_F(Junk, H901_NorDoesItInTheTenantsOwnConnection) {
  tamper();
  flood(50, 3 * kSecond, kOwnPort);
  expect_each_deed_once();
}

TEST_F(Junk, H901_NorDoesItIfALaterLinkDropsIt) {
  chain_.play = [](size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    return serial == 1000 || (hop == PlayedChain::kLastLink && serial >= kFirstJunk);
  };
  flood(20, 5 * kSecond);
  PlayedChain::Counts found = chain_.findings();
  EXPECT_EQ(found["drop tagger>firewall"], 1);
  EXPECT_EQ(found["inject ids>dpi"] + found["sequel inject ids>dpi"], junk_);
  EXPECT_EQ(found["drop dpi>exit"], junk_);
}

TEST_F(Junk, N2760_LeavesNoBlockVouchedForThatItMayHoldAForgeryOf) {
  const Nanos began = chain_.tap(0).steady_wall();
  flood(20, 4 * kSecond);
  chain_.findings();
  const Verdict block = chain_.block_of(kOwnPort, began + 3 * kSecond);
  EXPECT_EQ(block.reason, Reason::kLateOrInjected);
  EXPECT_FALSE(block.intact);
}

TEST_F(Junk, H902_IsToldThoughItsBacklogIsSkipped) {
  service().limit_memory(32 << 20);
  flood(200, 2 * kSecond);
  EXPECT_THAT(chain_.findings(),
              ElementsAre(Pair("inject ids>dpi", testing::AllOf(testing::Gt(0), testing::Le(junk_)))));
  EXPECT_GT(service().stats().backlogs_skipped, 0);
}

}  // namespace
}  // namespace cw::lab
