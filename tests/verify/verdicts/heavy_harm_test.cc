// Dead links, heavy loss and slow taps are told in full and in time.
#include <gtest/gtest-spi.h>

#include "lab/rig/network_rig.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::heavy_harm_test {
namespace {

using Datagram = PlayedChain::Datagram;
using testing::ElementsAre;
using testing::Pair;

constexpr uint32_t kKeepalive = 50'000'000;
constexpr Nanos kBusy = kSecond / 30'000;  // Between packets.

// Its blocks wait for the last packet of their round, and then for a sweep.
constexpr Nanos kSlowChainsLag = decide::kStallLimit + tap::kMaxBlockTime + 500 * kMillisecond;

class HeavyHarm : public testing::Test {
 protected:
  // Packets that all differ, of five connections.
  void send(Nanos apart, Nanos time) {
    chain_.send([this](uint32_t) { return ++sent_, PlayedChain::packet(sent_, 20000 + sent_ % 5); }, apart,
                time);
  }

  void keep_alive(Nanos apart, Nanos time) {
    chain_.every(apart, time, [this] { chain_.send(PlayedChain::packet(kKeepalive, 30000)); });
  }

  // From now on the hop loses each packet that `is_lost`.
  void lose(size_t lossy, const std::function<bool(uint32_t serial)>& is_lost) {
    chain_.play = [=, this](size_t hop, const Datagram& datagram) {
      return hop == lossy && is_lost(PlayedChain::serial(datagram)) && ++lost_ > 0;
    };
  }

  void watch_lag(Nanos time) {
    chain_.every(20 * kMillisecond, time, [this] { worst_lag_ = std::max(worst_lag_, chain_.lag()); });
  }

  // Each lost packet is told once, and nothing else is.
  void expect_only(const testing::Matcher<const std::string&>& finding) {
    const PlayedChain::Counts found = chain_.findings();
    EXPECT_THAT(found, ElementsAre(Pair(finding, lost_)));
  }

  // Of the blocks between these times from the test's start.
  void expect_none_vouched_for(Nanos from, Nanos until) {
    for (const Verdict& verdict : chain_.saved().verdicts) {
      if (verdict.first_time < began_ + from || verdict.last_time > began_ + until) continue;
      EXPECT_TRUE(verdict.outcome != Outcome::kClean && !verdict.intact) << verdict.first_time - began_;
    }
  }

  verify::VerifierService& service() { return chain_.verifier->program<SimVerifier>()->service; }

  PlayedChain chain_;
  const Nanos began_ = chain_.tap(0).wall();
  uint32_t sent_ = 0;
  uint64_t lost_ = 0;
  Nanos worst_lag_ = 0;
};

// By the hop, and the milliseconds between copies.
class DeadLink : public HeavyHarm, public testing::WithParamInterface<std::tuple<size_t, int>> {
 protected:
  void expect_told_in_time(const std::function<bool(uint32_t)>& is_lost) {
    const auto [hop, apart] = GetParam();
    keep_alive(apart * kMillisecond, 32 * kSecond);
    send(5 * kMillisecond, 2 * kSecond);
    lose(hop, is_lost);
    watch_lag(30 * kSecond);
    send(5 * kMillisecond, 30 * kSecond);
    EXPECT_LT(worst_lag_, kSlowChainsLag);
    expect_only(testing::StartsWith("drop "));
  }
};
INSTANTIATE_TEST_SUITE_P(, DeadLink,
                         testing::Combine(testing::Values(0, PlayedChain::kLastLink),
                                          testing::Values(20, 300, 2000)));

TEST_P(DeadLink, V1106_IsToldInTimeBesideAKeepalive) {
  expect_told_in_time([](uint32_t) { return true; });
}

TEST_P(DeadLink, V1106_SoIsOneThatLosesOnlyTheKeepalive) {
  expect_told_in_time([](uint32_t serial) { return serial == kKeepalive; });
}

// Copies are inside together, so their class is never empty.
TEST_F(HeavyHarm, V1106_ALinkThatDiesUnderADenseStreamIsToldInTime) {
  const Nanos dies_at = chain_.world.now() + 5 * kSecond;
  chain_.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != PlayedChain::kLastLink) return false;
    chain_.world.now() < dies_at ? chain_.deliver(hop, datagram, 50 * kMillisecond) : void(++lost_);
    return true;
  };
  keep_alive(20 * kMillisecond, 30 * kSecond);
  watch_lag(30 * kSecond);
  send(5 * kMillisecond, 30 * kSecond);
  EXPECT_LT(worst_lag_, kSlowChainsLag);
  expect_only("drop dpi>exit");
}

// At one of these moments all its logs have started, and it has yet to compare their clocks.
TEST_F(HeavyHarm, V104_ANewOwnerThatGivesUpAtOnceSkipsNothing) {
  lose(2, [](uint32_t serial) { return serial % 500 == 0; });
  for (int moment = 0; moment < 12; ++moment) {
    send(kMillisecond, 8 * kSecond);
    chain_.verifier->kill();
    send(kMillisecond, 2 * kSecond);
    chain_.verifier->start();
    chain_.verifier->after(moment * 25 * kMillisecond, [this] { service().give_up_backlog(1); });
  }
  send(kMillisecond, 8 * kSecond);
  expect_only("drop firewall>ids");
}

// By the hop that loses, and the percentage.
class Outage : public HeavyHarm, public testing::WithParamInterface<std::tuple<size_t, uint32_t>> {};
INSTANTIATE_TEST_SUITE_P(, Outage,
                         testing::Values(std::tuple(2, 100), std::tuple(3, 100), std::tuple(6, 100),
                                         std::tuple(4, 50)));

// The first link also alters one packet in 2,000.
TEST_P(Outage, V1101_IsToldInFullByTheNextOwner) {
  const auto [lossy, percent] = GetParam();
  uint64_t altered = 0;
  bool is_out = false;
  chain_.play = [&, lossy = lossy, percent = percent](size_t hop, Datagram datagram) {
    const uint32_t serial = PlayedChain::serial(datagram);
    if (hop == lossy && is_out && serial % 100 < percent) return ++lost_ > 0;
    if (hop != 0 || serial % 2000 != 0) return false;
    alter_frame(datagram);
    chain_.deliver(hop, datagram);
    return ++altered > 0;
  };
  size_t largest = 0;
  chain_.every(100 * kMillisecond, 9 * kSecond,
               [&] { largest = std::max(largest, chain_.saved().saved.checkpoint.size()); });
  send(kBusy, kSecond);
  is_out = true;
  send(kBusy, 4500 * kMillisecond);
  chain_.verifier->restart();
  send(kBusy, 1500 * kMillisecond);
  chain_.verifier->restart();
  send(kBusy, kSecond);
  is_out = false;
  send(kBusy, kSecond);
  PlayedChain::Counts found = chain_.findings();
  const std::array<std::string, 7> hops{"", "", "firewall>ids", "ids", "ids>dpi", "", "dpi>exit"};
  EXPECT_EQ(found["drop " + hops.at(lossy)], lost_);
  EXPECT_EQ(found["modify tagger>firewall"] + found["sequel modify tagger>firewall"], altered);
  EXPECT_THAT(found, testing::SizeIs(3));
  EXPECT_LT(largest, 400 << 10);
  expect_none_vouched_for(2 * kSecond, 7 * kSecond);
}

TEST_F(HeavyHarm, V1101_SoIsALinkThatAltersEveryPacket) {
  uint64_t altered = 0;
  chain_.play = [&](size_t hop, Datagram datagram) {
    if (hop != 2) return false;
    alter_frame(datagram);
    chain_.deliver(hop, datagram);
    return ++altered > 0;
  };
  send(kBusy, 4500 * kMillisecond);
  chain_.verifier->restart();
  send(kBusy, 500 * kMillisecond);
  uint64_t deeds = 0;
  uint64_t changes = 0;
  for (const auto& [what, packets] : chain_.findings()) {
    EXPECT_THAT(what, testing::EndsWith(" firewall>ids"));
    deeds += what.starts_with("sequel") ? 0 : packets;
    changes += what.find("modify") != std::string::npos ? packets : 0;
  }
  EXPECT_LE(deeds, altered);
  EXPECT_GE(changes, altered * 98 / 100);
  expect_none_vouched_for(0, 5 * kSecond);
}

TEST_F(HeavyHarm, N8350_ChangesAfterAMoveAreNotTakenForThePacketsThatWereAlteredBefore) {
  chain_.play = [&](size_t hop, Datagram datagram) {
    if (hop != 2) return false;
    alter_frame(datagram);
    chain_.deliver(hop, datagram);
    return true;
  };
  send(250 * kMicrosecond, 16 * kSecond);
  chain_.verifier->restart();
  send(250 * kMicrosecond, 3 * kSecond);
  PlayedChain::Counts found = chain_.findings();
  EXPECT_THAT(found["modify firewall>ids"] + found["sequel modify firewall>ids"],
              testing::AllOf(testing::Ge(sent_ - sent_ / 500), testing::Le(sent_)));
}

TEST_F(HeavyHarm, V1101_SoAreTheLinksBesideAFirewallThatBlocksAFlood) {
  chain_.play = [&](size_t hop, const Datagram& datagram) {
    return hop == PlayedChain::kFirewall ||
           (hop == 0 && PlayedChain::serial(datagram) % 1000 == 0 && ++lost_ > 0);
  };
  send(kBusy, 4500 * kMillisecond);
  chain_.verifier->restart();
  send(kBusy, kSecond);
  expect_only("drop tagger>firewall");
}

// By the hop. Beside packets that all differ it has retries, and streams that begin at any moment.
class LongQueue : public HeavyHarm, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(, LongQueue, testing::Values(0, 3, 6));

TEST_P(LongQueue, V1101_IsNotAccusedOfWhatACheckpointDidNotName) {
  chain_.play = [&](size_t hop, const Datagram& datagram) {
    if (hop == GetParam()) chain_.deliver(hop, datagram, 2500 * kMillisecond);
    return hop == GetParam();
  };
  for (uint32_t nth = 0; nth < 100; ++nth) {
    chain_.world.after(nth * 60 * kMillisecond, [=, this] {
      const Nanos apart = (10 + nth * 37 % 100 * 20) * kMillisecond;
      chain_.every(apart, apart * (2 + nth % 7),
                   [=, this] { chain_.send(PlayedChain::packet(kKeepalive + nth)); });
    });
  }
  for (const Nanos time : {4 * kSecond, 1200 * kMillisecond, 2 * kSecond}) {
    send(200 * kMicrosecond, time);
    chain_.verifier->restart();
  }
  send(200 * kMicrosecond, 4 * kSecond);
  EXPECT_THAT(chain_.findings(), testing::IsEmpty());
}

// The link stands still. It loses all but 1,000 packets, which wait in its queue. They are the first,
// but for `lost_first`.
class Stall : public HeavyHarm {
 protected:
  void stall(Nanos apart, Nanos time, bool moves, uint64_t lost_first = 0) {
    const Nanos until = chain_.world.now() + time;
    chain_.play = [&, until, lost_first](size_t hop, const Datagram& datagram) {
      if (hop != 0 || chain_.world.now() >= until) return false;
      ++lost_;
      if (lost_ > lost_first && lost_ <= lost_first + 1000)
        chain_.deliver(hop, datagram, until - chain_.world.now());
      return true;
    };
    send(apart, time - 2 * kSecond);
    if (moves) chain_.verifier->restart();
    send(apart, 4 * kSecond);
  }

  void expect_only_drops() {
    const PlayedChain::Counts found = chain_.findings();
    EXPECT_THAT(found, ElementsAre(Pair("drop tagger>firewall", lost_),
                                   Pair("sequel drop tagger>firewall", testing::Le(1000))));
  }
};

TEST_F(Stall, V1102_IsNoInjectionAfterMoreLossesThanTheMatchingKeeps) {
  stall(80 * kMicrosecond, 13 * kSecond, false);
  expect_only_drops();
}

TEST_F(Stall, V1102_NorAfterMoreThanItsHopNames) {
  stall(20 * kMicrosecond, 12 * kSecond, false);
  expect_only_drops();
}

TEST_F(Stall, V1102_NorAfterAMove) {
  stall(kMillisecond, 9 * kSecond, true);
  expect_only_drops();
}

TEST_F(Stall, V1102_HidesNoRealInjection) {
  stall(kMillisecond, 9 * kSecond, true);
  send(kMillisecond, 4 * kSecond);
  for (uint32_t nth = 0; nth < 50; ++nth) chain_.deliver(0, PlayedChain::packet(kKeepalive + nth, 7));
  PlayedChain::Counts found = chain_.findings();
  EXPECT_EQ(found["inject tagger>firewall"] + found["sequel inject tagger>firewall"], 50);
}

TEST_F(Stall, N8085_NorAfterAMoveWithMoreLossesThanAFilterHolds) {
  stall(200 * kMicrosecond, 14 * kSecond, true);
  for (uint32_t nth = 0; nth < 200; ++nth) chain_.deliver(0, PlayedChain::packet(kKeepalive + nth, 7));
  PlayedChain::Counts found = chain_.findings();
  EXPECT_NEAR(found["inject tagger>firewall"] + found["sequel inject tagger>firewall"], 199, 1);
}

TEST_F(Stall, Open_N8351_AmidManyLossesIsNoInjectionAfterAMove) {
  stall(200 * kMicrosecond, 14 * kSecond, true, 20'000);
  EXPECT_NONFATAL_FAILURE(expect_only_drops(), "found");
}

// Each checkpoint goes to a leader, and from there to two more replicas. A chain's first are larger.
TEST_F(HeavyHarm, Open_V1002_CheckpointsAddLittleToALossyNetwork) {
  constexpr Nanos kTime = 10 * kSecond;
  lose(2, [](uint32_t serial) { return serial % 5 == 0; });
  send(kMillisecond, 40 * kSecond);
  std::string last = chain_.saved().saved.checkpoint;
  size_t saved = 0;
  chain_.every(20 * kMillisecond, kTime, [&] {
    const std::string& checkpoint = chain_.saved().saved.checkpoint;
    if (std::exchange(last, checkpoint) != checkpoint) saved += checkpoint.size();
  });
  send(kMillisecond, kTime);
  expect_only("drop firewall>ids");
  const size_t bytes_a_packet = 3 * saved / (kTime / kMillisecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(bytes_a_packet, 80), "bytes_a_packet");
}

// By the verifier's MiB, and the seconds for which the link is dead.
class DeadLinkInACount : public HeavyHarm, public testing::WithParamInterface<std::tuple<int, int>> {};
INSTANTIATE_TEST_SUITE_P(, DeadLinkInACount,
                         testing::Combine(testing::Values(8, 16, 32), testing::Values(5, 9, 14)));

TEST_P(DeadLinkInACount, N8087_HasItsDropsTold) {
  const auto [mib, seconds] = GetParam();
  service().limit_memory(mib << 20);
  send(2 * kBusy, 3 * kSecond);
  lose(PlayedChain::kLastLink, [](uint32_t) { return true; });
  send(2 * kBusy, seconds * kSecond);
  lose(PlayedChain::kLastLink, [](uint32_t) { return false; });
  send(2 * kBusy, 4 * kSecond);
  // Where a count ends amid the outage, some drops are taken for ones that it has told.
  EXPECT_THAT(
      chain_.findings(),
      ElementsAre(Pair("drop dpi>exit", testing::AllOf(testing::Le(lost_), testing::Ge(lost_ * 99 / 100)))));
  EXPECT_GT(service().stats().backlogs_skipped, 0);
}

// By the least and the most milliseconds that a message to or from a witness takes.
class FarWitnesses : public HeavyHarm, public testing::WithParamInterface<std::pair<int, int>> {};
INSTANTIATE_TEST_SUITE_P(, FarWitnesses,
                         testing::Values(std::pair(10, 50), std::pair(50, 50), std::pair(30, 100)));

TEST_P(FarWitnesses, V1103_KeepUpWithALossyChain) {
  Random random(1);
  chain_.world.network().filter = [&](const sim::Packet& packet) -> Nanos {
    const std::string& tap = packet.is_reply ? packet.from : packet.to;
    if (tap == sim_tap_address(0) || tap == sim_tap_address(PlayedChain::kExit)) return 0;
    return (GetParam().first + random.below(GetParam().second - GetParam().first + 1)) * kMillisecond;
  };
  lose(PlayedChain::kLastLink, [](uint32_t serial) { return serial % 100 == 0; });
  send(kBusy, 8 * kSecond);
  watch_lag(4 * kSecond);
  send(kBusy, 4 * kSecond);
  EXPECT_LT(worst_lag_, 3 * kSecond);
  expect_only("drop dpi>exit");
}

TEST(Removal, V111_InACountHidesNoDropBeforeIt) {
  NetworkRig rig(1, {{"tagger"}, {"fw"}, {"ids"}, {"exit"}});
  rig.run_traffic(8 * kSecond);
  verify::VerifierService& service = rig.verifier().program<SimVerifier>()->service;
  rig.verifier().after(0, [&] { service.give_up_backlog(1); });
  for (int nth = 0; nth < 12; ++nth) {
    rig.tamper({Kind::kDrop, 1 + nth % 3});
    rig.run_traffic(250 * kMillisecond);
  }
  ASSERT_EQ(service.stats().chains_coarse, 1);
  rig.remove();
  rig.run_traffic(20 * kSecond);
  uint64_t told = 0;
  for (const Verdict& verdict : rig.verdicts()) {
    for (const Finding& finding : verdict.findings) told += finding.packets + finding.sequels;
  }
  EXPECT_EQ(told, 12);
}

}  // namespace
}  // namespace cw::lab::heavy_harm_test
