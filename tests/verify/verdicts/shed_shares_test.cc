// Deeds in and out of the share of connections that a tap sheds.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/sharing_chain.h"

namespace cw::lab::shed_shares_test {
namespace {

using Datagram = PlayedChain::Datagram;
using Counts = PlayedChain::Counts;
using testing::IsEmpty;

constexpr uint16_t kFirstPort = 20'000;
constexpr uint16_t kConnections = 100;
constexpr Nanos kGap = kMillisecond;
constexpr size_t kIds = 2;  // As a tap's place.
constexpr std::array kHops{"tagger>firewall", "firewall", "firewall>ids", "ids",
                           "ids>dpi",         "dpi",      "dpi>exit"};

class ShedShares : public testing::Test {
 protected:
  explicit ShedShares(const std::vector<std::string>& allowed = {}) : chain(1, allowed) {}

  void send(Nanos time) {
    chain.send([this](uint32_t) { return make(++sent); }, kGap, time);
  }

  void begin(size_t place, double part = 0.5) {
    send(2 * kSecond);
    chain.keep(place, part);
    send(2 * kSecond);
  }

  uint16_t a_port(size_t place, bool is_shed) {
    uint16_t port = kFirstPort;
    while (chain.sheds(place, PlayedChain::packet(0, port)) != is_shed) ++port;
    EXPECT_LT(port, kFirstPort + kConnections);
    return port;
  }

  // The hop does that to one more packet of the connection, amid the others.
  void once(size_t hop, uint16_t port, const std::function<void(const Datagram&)>& deed) {
    const Datagram victim = PlayedChain::packet(1'000'000 + ++sent, port);
    chain.play = [&](size_t at, const Datagram& datagram) {
      return at == hop && datagram == victim && (deed(datagram), true);
    };
    chain.send(victim);
    send(kSecond);
    chain.play = [](size_t, const Datagram&) { return false; };
  }

  struct Coverage {
    uint64_t vouched = 0;
    uint64_t all = 0;
  };

  // As in the ledger, which leaves out what later taps have counted.
  Coverage coverage() {
    Coverage total;
    for (const Verdict& verdict : chain.saved().verdicts) {
      if (verdict.flow == kStrayFlow && verdict.where != "tagger") continue;
      total.all += verdict.packets;
      total.vouched += verdict.outcome == Outcome::kClean || verdict.intact ? verdict.packets : 0;
    }
    return total;
  }

  std::function<Datagram(uint32_t)> make = [](uint32_t serial) {
    return PlayedChain::packet(serial, kFirstPort + serial % kConnections);
  };
  SharingChain chain;
  uint32_t sent = 0;
};

class AnyTapSheds : public ShedShares, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(, AnyTapSheds, testing::Range<size_t>(0, 5));

TEST_P(AnyTapSheds, K56_ItCostsOnlyItsShareAndEveryPacketIsInTheTotal) {
  begin(GetParam(), 0.6);
  send(16 * kSecond);
  EXPECT_LT(chain.lag(), 2 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(coverage().all, sent);
  EXPECT_LT(coverage().vouched, 0.67 * sent);
  // A pool's block has packets of both kinds, unless the tagger sheds alike.
  EXPECT_GE(coverage().vouched, GetParam() <= 1 ? 0.5 * sent : 0);
}

TEST_P(AnyTapSheds, Q10_EveryHopIsToldOfEachDeedOutsideTheShare) {
  begin(GetParam());
  const uint16_t port = a_port(GetParam(), false);
  Counts deeds;
  for (size_t hop = 0; hop < kHops.size(); ++hop) {
    const std::string where = kHops.at(hop);
    if (hop != PlayedChain::kFirewall) once(hop, port, [](const Datagram&) {}), ++deeds["drop " + where];
    once(hop, port, [&](Datagram datagram) { alter_frame(datagram), chain.deliver(hop, datagram); });
    once(hop, port, [&](const Datagram& datagram) {
      chain.deliver(hop, datagram);
      chain.deliver(hop, PlayedChain::packet(2'000'000 + hop, port));
    });
    once(hop, port,
         [&](const Datagram& datagram) { chain.deliver(hop, datagram), chain.deliver(hop, datagram); });
    deeds["modify " + where] = 1;
    deeds["inject " + where] = 2;
  }
  EXPECT_EQ(chain.findings(), deeds);
}

TEST_P(AnyTapSheds, Q10_InsideTheShareOnlyItsOwnHopsAreExcused) {
  const size_t place = GetParam();
  begin(place);
  const uint16_t port = a_port(place, true);
  Counts deeds;
  for (size_t hop = 0; hop < kHops.size(); ++hop) {
    once(hop, port, [&](const Datagram& datagram) {
      chain.deliver(hop, datagram);
      chain.deliver(hop, PlayedChain::packet(2'000'000 + hop, port));
    });
    if (hop != PlayedChain::kFirewall) once(hop, port, [](const Datagram&) {});
    if ((hop + 1) / 2 == place || (hop + 2) / 2 == place) continue;
    deeds[std::string("inject ") + kHops.at(hop)] = 1;
    if (hop != PlayedChain::kFirewall) deeds[std::string("drop ") + kHops.at(hop)] = 1;
  }
  EXPECT_EQ(chain.findings(), deeds);
}

// Its program sheds the share before that needs room.
TEST_P(AnyTapSheds, N9401_AFullRingMeanwhileAccusesNobody) {
  const size_t place = GetParam();
  send(2 * kSecond);
  for (const double part : {1.0, 0.5, 0.2, 0.6}) {
    chain.overflows = [&](size_t at, const Datagram& each) { return at == place && !chain.sheds(at, each); };
    send(500 * kMillisecond);
    chain.keep(place, part);
    send(500 * kMillisecond);
  }
  chain.overflows = nullptr;
  send(2 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(coverage().all, sent);
}

TEST_F(ShedShares, Q10_JunkOnTheFirstLinkHidesNoDropOfAWatchedConnection) {
  chain.every(kGap / 4, 20 * kSecond, [&, junk = 0U]() mutable {
    junk = chain.world.now() / (kGap / 4);
    chain.deliver(0, PlayedChain::packet(5'000'000 + junk, 30'000 + junk % 1000));
  });
  begin(1);
  for (int left = 5; left > 0; --left) once(2, a_port(1, false), [](const Datagram&) {});
  Counts told = chain.findings();
  EXPECT_EQ(told["drop firewall>ids"], 5);
  EXPECT_GT(told["inject tagger>firewall"], 30'000);
  EXPECT_EQ(told.size(), 2);
}

TEST_F(ShedShares, Q10_JunkOfOneConnectionIsAllThatIsShed) {
  chain.every(kGap / 4, 20 * kSecond,
              [&] { chain.deliver(0, PlayedChain::packet(5'000'000 + chain.world.now() / (kGap / 4), 7)); });
  send(2 * kSecond);
  chain.keep(1, 0.3, 100'000);
  send(2 * kSecond);
  EXPECT_EQ(chain.share(1).level, 0);
  for (uint16_t port = kFirstPort; port < kFirstPort + 10; ++port) once(2, port, [](const Datagram&) {});
  EXPECT_EQ(chain.findings()["drop firewall>ids"], 10);
}

// The exit counts fewer of it than the last witness has logged, but no hop compares those numbers.
TEST_F(ShedShares, Open_N9400_HeavyLossOfANamedConnectionIsTold) {
  make = [](uint32_t serial) { return PlayedChain::packet(serial, kFirstPort + (serial % 10 == 0 ? 1 : 0)); };
  send(2 * kSecond);
  chain.keep(PlayedChain::kExit, 0.3, 100'000);
  send(kSecond);
  ASSERT_EQ(chain.share(PlayedChain::kExit).named.size(), 1);
  chain.play = [](size_t hop, const Datagram& datagram) {
    return hop == PlayedChain::kLastLink && PlayedChain::serial(datagram) % 2 == 1;
  };
  send(10 * kSecond);
  chain.play = [](size_t, const Datagram&) { return false; };
  send(kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(chain.findings()["drop dpi>exit"], 0), "");
}

// That is much of why an overloaded server watches far fewer packets than it could.
TEST_F(ShedShares, Open_K56_V1109_AShedChainNeedsFewMoreCheckpoints) {
  const auto checkpoints = [this] {
    std::set<std::optional<Nanos>> times;
    for (int left = 100; left > 0; --left, send(100 * kMillisecond))
      times.insert(chain.saved().checkpointed_at);
    return times.size();
  };
  const size_t whole = checkpoints();
  chain.keep(0, 0.5);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(checkpoints(), 2 * whole), "checkpoints");
}

TEST_F(ShedShares, APacketThatIsMovedIntoOrOutOfTheShareIsTold) {
  begin(kIds);
  const uint16_t watched = a_port(kIds, false);
  const uint16_t shed = a_port(kIds, true);
  once(2, watched,
       [&](const Datagram& old) { chain.deliver(2, PlayedChain::packet(chain.serial(old), shed)); });
  send(5 * kSecond);
  once(4, shed,
       [&](const Datagram& old) { chain.deliver(4, PlayedChain::packet(chain.serial(old), watched)); });
  Counts told = chain.findings();
  EXPECT_EQ(told["drop firewall>ids"] + told["modify firewall>ids"], 1);
  EXPECT_EQ(told["inject ids>dpi"] + told["modify ids>dpi"], 1);
}

TEST_F(ShedShares, APacketThatIsLedRoundAFunctionIsToldIfItIsWatchedAndNeverVouchedFor) {
  begin(kIds);
  once(2, a_port(kIds, false), [&](const Datagram& datagram) { chain.deliver(4, datagram); });
  const Nanos time = chain.tap(0).steady_wall();
  const uint16_t shed = a_port(kIds, true);
  once(2, shed, [&](const Datagram& datagram) { chain.deliver(4, datagram); });
  const Counts told = chain.findings();
  ASSERT_EQ(told.size(), 1);
  EXPECT_THAT(*told.begin(), testing::Pair(testing::StartsWith("reroute"), 1));
  EXPECT_FALSE(chain.block_of(shed, time).intact);
  EXPECT_NE(chain.block_of(shed, time).outcome, Outcome::kClean);
}

TEST_F(ShedShares, AShareThatHasEndedExcusesNothing) {
  begin(kIds);
  const uint16_t port = a_port(kIds, true);
  chain.keep(kIds, 1);
  send(kSecond);
  once(2, port, [](const Datagram&) {});
  send(3 * kSecond);
  once(4, port, [&](const Datagram& datagram) { chain.deliver(4, datagram), chain.deliver(4, datagram); });
  EXPECT_EQ(chain.findings(), (Counts{{"drop firewall>ids", 1}, {"inject ids>dpi", 1}}));
}

TEST_F(ShedShares, IdenticalPacketsAccuseNobodyAsTheSharesChange) {
  make = [](uint32_t serial) {
    return PlayedChain::packet(serial / 4000, kFirstPort + serial % kConnections);
  };
  for (int turn = 0; turn < 40; ++turn) {
    chain.keep(turn * 3 % 5, turn % 3 == 0 ? 1 : 0.1 * (1 + turn % 9));
    send(kMillisecond * (137 + 41 * turn));
  }
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(coverage().all, sent);
}

TEST_F(ShedShares, ACountTellsDeedsOutsideTheShare) {
  begin(kIds);
  chain.give_up_backlog();
  send(kSecond);
  once(2, a_port(kIds, false), [](const Datagram&) {});
  once(4, a_port(kIds, true), [](const Datagram&) {});
  send(10 * kSecond);
  EXPECT_EQ(chain.findings(), (Counts{{"drop firewall>ids", 1}}));
  EXPECT_EQ(chain.verifier->program<SimVerifier>()->service.stats().backlogs_skipped, 1);
}

TEST_F(ShedShares, AnEndTapShedsWhatItsNeighbourDoesAndNoLonger) {
  begin(1);
  EXPECT_EQ(chain.share(0), chain.share(1));
  for (const size_t place : {2, 3, 4}) EXPECT_TRUE(chain.share(place).empty()) << place;
  chain.keep(1, 1);
  send(2 * kSecond);
  EXPECT_TRUE(chain.share(0).empty());
}

TEST_F(ShedShares, N5250_ATapThatShedsJoinsAnotherOnlySoFarAndNoLongerThanThatLasts) {
  for (const size_t place : {1, 2, 3}) chain.tap(place).set_machine(1);
  chain.verifier->restart();
  begin(kIds, 0.9);
  chain.keep(4, 0.1);  // On another machine.
  const ShedShare own = chain.share(kIds);
  chain.keep(1, 0.6);
  send(kSecond);
  EXPECT_EQ(chain.share(kIds), chain.share(1));
  chain.keep(1, 0.02);
  send(kSecond);
  EXPECT_EQ(chain.share(kIds).level, (own.level + 7 * ShedShare::kLevels) / 8);
  EXPECT_TRUE(chain.share(3).empty());
  chain.keep(1, 1);
  send(2 * kSecond);
  EXPECT_EQ(chain.share(kIds), own);
}

// The firewall gives each connection another port.
class ShedSharesAroundANat : public ShedShares, public testing::WithParamInterface<size_t> {
 protected:
  ShedSharesAroundANat() : ShedShares({"nat"}) {
    chain.play = [this](size_t hop, const Datagram& datagram) {
      const uint32_t serial = PlayedChain::serial(datagram);
      if (hop == dropper && serial > 6000 && serial <= 6000 + kConnections) return true;
      if (hop != PlayedChain::kFirewall) return false;
      chain.deliver(hop, PlayedChain::packet(serial, 40'000 + serial % kConnections));
      return true;
    };
  }

  std::optional<size_t> dropper;
};
INSTANTIATE_TEST_SUITE_P(, ShedSharesAroundANat, testing::Range<size_t>(0, 5));

TEST_P(ShedSharesAroundANat, AccuseNobody) {
  begin(GetParam());
  send(6 * kSecond);
  chain.keep(GetParam(), 1);
  send(6 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  EXPECT_EQ(coverage().all, sent);
}

TEST_P(ShedSharesAroundANat, Q10_LeaveHalfOfALinksDropsTold) {
  dropper = std::min(2 * GetParam(), PlayedChain::kLastLink);
  begin(GetParam());
  send(6 * kSecond);
  const Counts told = chain.findings();
  ASSERT_EQ(told.size(), 1);
  EXPECT_EQ(told.begin()->first, std::string("drop ") + kHops.at(*dropper));
  EXPECT_NEAR(told.begin()->second, 0.5 * kConnections, 0.2 * kConnections);
}

}  // namespace
}  // namespace cw::lab::shed_shares_test
