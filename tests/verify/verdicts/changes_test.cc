// The chain gets a new key, or a new permission, under traffic.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::changes_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Nanos kGap = 2 * kMillisecond;
constexpr size_t kMiddleLink = 2;

struct Changes : testing::TestWithParam<uint64_t> {
  void rotate_at(Nanos time) {
    chain.world.after(time, [this] { chain.rotate_key(random); });
  }

  // Every tenth packet is a keepalive.
  void send_for(Nanos time) {
    chain.send(
        [](uint32_t nth) { return nth % 10 == 0 ? PlayedChain::packet(0, 7) : PlayedChain::packet(nth); },
        kGap, time);
    sent += time / kGap;
  }

  size_t count(const std::function<bool(const Verdict&)>& is_counted) {
    size_t packets = 0;
    for (const Verdict& verdict : chain.saved().verdicts)
      packets += is_counted(verdict) ? std::max(verdict.packets, 1U) : 0;
    return packets;
  }
  size_t unknown() {
    return count([](const Verdict& each) { return each.outcome == Outcome::kUnverifiable && !each.intact; });
  }
  size_t clean() {
    return count([](const Verdict& each) { return each.outcome == Outcome::kClean; });
  }

  PlayedChain chain{GetParam()};
  Random random{GetParam()};
  size_t sent = 0;
};

TEST_P(Changes, ANewKeyOpensNoGapBehindASlowLink) {
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    if (hop == kMiddleLink) chain.deliver(hop, datagram, 8 * kMillisecond);
    return hop == kMiddleLink;
  };
  rotate_at(3 * kSecond);
  send_for(45 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(unknown(), 0);
  EXPECT_EQ(count([](const Verdict&) { return true; }), sent);
  EXPECT_GT(clean(), sent * 0.95);
  EXPECT_EQ(chain.saved().verdicts.back().settings_version, 2);
}

TEST_P(Changes, KeysInQuickSuccessionAccuseNobodyAndLoseNoBlock) {
  for (const Nanos time : {2000, 2200, 2400, 4000, 9000}) rotate_at(time * kMillisecond);
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kGap, 20 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(count([](const Verdict& each) { return each.flow != kStrayFlow; }), 20 * kSecond / kGap);
  EXPECT_GT(clean(), 12 * kSecond / kGap);
}

TEST_P(Changes, FiveKeysTwoSecondsApartOpenNoGap) {
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    return (hop == PlayedChain::kFirewall && serial % 100 == 1) || (hop == kMiddleLink && serial == 3003);
  };
  for (Nanos time = 2 * kSecond; time <= 10 * kSecond; time += 2 * kSecond) rotate_at(time);
  send_for(12 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 1)));
  EXPECT_EQ(unknown(), 0);
  EXPECT_GT(clean(), sent * 2 / 3);  // Each log's last round has no MAC.
}

TEST_P(Changes, EveryDropAroundANewKeyIsTold) {
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    return hop == kMiddleLink && serial % 10 == 3 && serial > 1000 && serial < 2000;
  };
  rotate_at(3 * kSecond);
  send_for(8 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 100)));
}

TEST_P(Changes, H105_APacketThatALinkHoldsAcrossThemIsCountedOnce) {
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    const bool is_held = hop == kMiddleLink && PlayedChain::serial(datagram) == 101;
    if (is_held) chain.deliver(hop, datagram, 14 * kSecond);
    return is_held;
  };
  GetParam() % 2 == 0 ? chain.allow("trailer") : rotate_at(6 * kSecond);
  if (GetParam() % 4 < 2) chain.allow("nat");
  rotate_at(4 * kSecond);
  send_for(18 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 1)));
}

TEST_P(Changes, G10_NoneSwallowsABypassThatCameBeforeIt) {
  constexpr size_t kBehindIds = 4;
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    if (hop != kMiddleLink || serial < 1000 || serial >= 1500) return false;
    chain.deliver(kBehindIds, datagram);
    return true;
  };
  if (GetParam() % 2 == 0) chain.allow("reject");
  rotate_at(3 * kSecond);
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kGap, 8 * kSecond);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("reroute ids", 500)));
}

TEST(ANewCore, H105_CountsAPacketThatALinkHoldsOnce) {
  for (const bool keeps_key : {false, true}) {
    PlayedChain chain;
    Random random(1);
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      if (hop == PlayedChain::kLastLink) chain.deliver(hop, datagram, 14 * kSecond);
      return hop == PlayedChain::kLastLink;
    };
    chain.send(PlayedChain::packet(1));
    chain.world.run_for(6 * kSecond);
    chain.allow("send tcp port 1");
    keeps_key ? chain.publish(random) : chain.rotate_key(random);
    chain.world.after(5 * kSecond, [&] { chain.verifier->restart(); });
    if (keeps_key) chain.deliver(PlayedChain::kLastLink, PlayedChain::packet(2), 12 * kSecond);
    PlayedChain::Counts findings = chain.findings();
    EXPECT_EQ(findings["drop dpi>exit"], 1);
    EXPECT_EQ(findings["inject dpi>exit"], keeps_key ? 1 : 0);
  }
}

TEST(AMove, Open_U16_AfterManyDropsLetsAnInjectionBeCounted) {
  PlayedChain chain;
  chain.play = [](size_t hop, const PlayedChain::Datagram& datagram) {
    return hop == PlayedChain::kLastLink && PlayedChain::serial(datagram) % 2 == 0;
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kSecond / 2000, 5 * kSecond);
  chain.world.run_for(5 * kSecond);
  chain.verifier->restart();
  chain.deliver(PlayedChain::kLastLink, PlayedChain::packet(1'000'000, 7), 5 * kSecond);
  PlayedChain::Counts findings = chain.findings();
  ASSERT_EQ(findings["inject dpi>exit"] + findings["sequel inject dpi>exit"], 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(findings["inject dpi>exit"], 1), "findings");
}

// A reader takes every block that began a block's length before the chain's progress to have its verdict.
TEST(APausedTagger, N2002_KeepsTheChainBehindThePacketsThatWaited) {
  PlayedChain chain;
  chain.play = [](size_t hop, const PlayedChain::Datagram& datagram) {
    return hop == PlayedChain::kLastLink && PlayedChain::serial(datagram) >= 1000;
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kSecond / 100, kSecond);
  chain.world.run_for(3 * kSecond);
  chain.tap(0).pause();
  chain.world.run_for(kSecond);
  const Nanos came = chain.world.now();
  chain.send([](uint32_t nth) { return PlayedChain::packet(1000 + nth); }, kSecond / 100, kSecond / 10);
  chain.world.run_for(5 * kSecond);
  chain.tap(0).resume();
  for (int step = 0; step < 500 && chain.saved().verdicts.back().findings.empty(); ++step) {
    ASSERT_LE(chain.world.now() - chain.lag() - tap::kMaxBlockTime, came);
    chain.world.run_for(20 * kMillisecond);
  }
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 10)));
  EXPECT_LT(chain.lag(), 2 * kSecond);
}

// The verifier hears nothing from the cluster after 2 s. A link drops 500 packets from 3 s on.
struct CutOff : Changes {
  CutOff() {
    set_lease_at(0, 2 * kSecond);
    chain.play = [](size_t hop, const PlayedChain::Datagram& datagram) {
      const uint32_t serial = PlayedChain::serial(datagram);
      return hop == kMiddleLink && (serial == 100 || (serial >= 1500 && serial < 2000));
    };
  }

  void set_lease_at(Nanos time, Nanos length) {
    chain.verifier->after(time, [=, this] {
      chain.verifier->program<SimVerifier>()->service.set_lease(chain.verifier->now() + length);
    });
  }
  void send() {
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kGap, 12 * kSecond);
  }
};

TEST_P(CutOff, N1261_NothingIsAccusedUnderSettingsThatMayHaveChanged) {
  chain.allow("send tcp port 1");  // It takes a new core, as a new path does.
  chain.world.after(2 * kSecond, [this] { chain.rotate_key(random, 5 * kSecond); });
  set_lease_at(7100 * kMillisecond, 60 * kSecond);
  send();
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 1)));
  EXPECT_GT(count([](const Verdict& each) { return each.reason == Reason::kSettingsChanged; }), 0);
  EXPECT_EQ(chain.saved().verdicts.back().settings_version, 2);
}

TEST_P(CutOff, N1261_NorByANewOwner) {
  chain.allow("send tcp port 1");
  chain.world.after(2 * kSecond, [this] {
    chain.rotate_key(random, 5 * kSecond);
    chain.verifier->kill();
  });
  chain.world.after(8 * kSecond, [this] { chain.verifier->start(); });
  send();
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 1)));
  EXPECT_EQ(chain.saved().verdicts.back().settings_version, 2);
}

TEST_P(CutOff, H310_AllIsToldThatProvesToBeFromBeforeTheChange) {
  chain.allow("send tcp port 1");
  rotate_at(7 * kSecond);
  set_lease_at(7100 * kMillisecond, 60 * kSecond);
  send();
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 501)));
}

TEST_P(CutOff, AllIsToldOnceTheSettingsProveUnchanged) {
  set_lease_at(7 * kSecond, 60 * kSecond);
  send();
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop firewall>ids", 501)));
  EXPECT_EQ(count([](const Verdict&) { return true; }), 12 * kSecond / kGap);
  EXPECT_EQ(unknown(), 0);
}

TEST_P(Changes, NoBlockIsCleanWhileATapHasOnlyTheOldKey) {
  chain.deaf = 2;
  rotate_at(2 * kSecond);
  send_for(12 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_GT(count([](const Verdict& each) { return each.settings_version == 2; }), 4000);
  EXPECT_EQ(count([](const Verdict& each) {
              return each.settings_version == 2 && each.outcome == Outcome::kClean;
            }),
            0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutOff, testing::Range<uint64_t>(1, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, Changes, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace cw::lab::changes_test
