// A flood of packets that the tagger never saw is told, and hides nothing.
#include "base/verdict_text.h"
#include "lab/check/findings.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::junk_test {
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
        chain_.deliver(link_, PlayedChain::packet(kFirstJunk + junk_++ / copies_, port));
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
  size_t link_ = kLink;
  uint32_t junk_ = 0;
  uint32_t copies_ = 1;  // Of each packet of junk.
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

class CopiedJunk : public Junk, public testing::WithParamInterface<uint32_t> {
 protected:
  CopiedJunk() { copies_ = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(Copies, CopiedJunk, testing::Values(1, 2, 100));

TEST_P(CopiedJunk, N2761_HidesNoDeed) {
  tamper();
  flood(50, 3 * kSecond);
  expect_each_deed_once();
}

TEST_P(CopiedJunk, H901_N2761_NorDoesItIfALaterLinkDropsIt) {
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

// The first link injects it, and the link after the firewall harms all of it.
class HarmedJunk : public CopiedJunk {
 protected:
  void expect_all_told(Kind kind, const std::string& where, const std::function<void(Datagram)>& harm) {
    chain_.play = [&](size_t hop, const Datagram& datagram) {
      const uint32_t serial = PlayedChain::serial(datagram);
      if (hop == 2 && serial >= kFirstJunk) return harm(datagram), true;
      return hop == PlayedChain::kLastLink && serial == 1000;
    };
    link_ = 0;
    service().limit_memory(96 << 20);
    flood(20, 5 * kSecond);
    chain_.findings();
    PlayedChain::Counts told;
    for (const Verdict& verdict : chain_.saved().verdicts) {
      for (const Finding& found : verdict.findings) {
        const uint32_t all = found.packets + found.sequels;
        const bool is_junk = allows(found, Kind::kInject, "tagger>firewall");
        const bool is_drop = states(found, Kind::kDrop, "dpi>exit");
        told[allows(found, kind, where) ? "harm"
             : is_junk                  ? "junk"
             : is_drop                  ? "drop"
                                        : format_line("", verdict, false)] += all;
        told["deeds"] += found.packets;
      }
    }
    EXPECT_THAT(told, ElementsAre(Pair("deeds", testing::Le(2 * junk_ + 1)), Pair("drop", 1),
                                  Pair("harm", testing::Ge(junk_)), Pair("junk", junk_)));
    EXPECT_EQ(service().stats().backlogs_skipped, 0);
  }
};
INSTANTIATE_TEST_SUITE_P(Copies, HarmedJunk, testing::Values(1, 100));

TEST_P(HarmedJunk, N2921_HidesNoDropIfItIsAltered) {
  expect_all_told(Kind::kModify, "firewall>ids", [this](Datagram datagram) {
    alter_frame(datagram);
    chain_.deliver(2, std::move(datagram));
  });
}

TEST_P(HarmedJunk, N2921_HidesNoDropIfItIsLedRound) {
  expect_all_told(Kind::kReroute, "ids",
                  [this](Datagram datagram) { chain_.deliver(kLink, std::move(datagram)); });
}

TEST_P(HarmedJunk, N2921_HidesNoDropIfItIsHeldTooLong) {
  expect_all_told(Kind::kDrop, "firewall>ids",
                  [this](Datagram datagram) { chain_.deliver(2, std::move(datagram), kSecond); });
}

TEST_F(Junk, N2760_LeavesNoBlockVouchedForThatItMayHoldAForgeryOf) {
  const Nanos began = chain_.tap(0).steady_wall();
  flood(20, 4 * kSecond);
  chain_.findings();
  const Verdict block = chain_.block_of(kOwnPort, began + 3 * kSecond);
  EXPECT_EQ(block.reason, Reason::kLateOrInjected);
  EXPECT_FALSE(block.intact);
}

TEST_F(Junk, H901_HidesNoDropThoughItOutgrowsTheVerifier) {
  service().limit_memory(8 << 20);
  chain_.play = [](size_t hop, const Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    return hop % 2 == 0 && hop != kLink && serial >= 500 && serial < 1000 && serial % 100 == hop;
  };
  flood(200, 2 * kSecond);
  EXPECT_THAT(chain_.findings(),
              testing::IsSupersetOf(
                  {Pair("drop tagger>firewall", 5), Pair("drop firewall>ids", 5), Pair("drop dpi>exit", 5)}));
  EXPECT_EQ(service().stats().backlogs_skipped, 1);
  EXPECT_LT(chain_.lag(), 2 * kSecond);
}

TEST_F(Junk, H902_IsToldThoughItsBacklogIsSkipped) {
  service().limit_memory(12 << 20);
  flood(200, 2 * kSecond);
  EXPECT_THAT(chain_.findings(),
              ElementsAre(Pair("inject ids>dpi", testing::AllOf(testing::Gt(0), testing::Le(junk_)))));
  EXPECT_GT(service().stats().backlogs_skipped, 0);
}

}  // namespace
}  // namespace cw::lab::junk_test
