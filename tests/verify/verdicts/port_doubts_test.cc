// A lapse that names its guest excuses that guest's packets, and no other's.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::port_doubts_test {
namespace {

using tap::Lapse;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Datagram = PlayedChain::Datagram;

constexpr uint8_t kSteady = 1;
constexpr uint8_t kNew = 2;
constexpr uint8_t kUnlisted = 3;
constexpr uint32_t kHarmed = 1'000'000;  // Serials from this on.

MacAddress address_of(uint8_t guest) { return {2, 0, 0, 0, 1, guest}; }

// Each guest has its own connection. The steady one's address is at both ends of its frames.
// With `mac own` only on the way back, no stage goes by the receivers of these frames.
struct Guests : PlayedChain {
  explicit Guests(bool has_mac_own = true)
      : PlayedChain(1, {}, [=](pb::Chain& chain) {
          chain.set_edition(kEdition);
          chain.mutable_exit()->add_points(has_mac_own ? "up:tx" : "ports/web:tx");
          if (has_mac_own) chain.mutable_exit()->add_points("ports/web:tx back mac own");
        }) {
    play = [](size_t hop, const Datagram& datagram) {
      return hop == kLastLink && serial(datagram) >= kHarmed;
    };
    world.run_for(35 * kSecond);
    every(2 * kMillisecond, 12 * kSecond, [this] { send(of(kSteady)); });
    world.run_for(4 * kSecond);
  }

  Datagram of(uint8_t guest, bool is_lost = false) {
    Datagram datagram = packet(++serials + (is_lost ? kHarmed : 0), 20000 + guest);
    std::ranges::copy(address_of(is_lost ? guest : kSteady), &datagram[packet::kVxlanSize]);
    std::ranges::copy(address_of(is_lost ? kSteady : guest),
                      &datagram[packet::kVxlanSize + sizeof(MacAddress)]);
    return datagram;
  }

  // It lasts for the next `time`.
  void lapse(size_t place, Lapse::Kind kind, uint64_t packets, bool has_others = false, uint8_t guest = kNew,
             Nanos time = 100 * kMillisecond) {
    const Nanos now = tap(place).now();
    tap(place).program<SimTap>()->tap().add_lapse(
        {kind, tap::Side::kIn, now, now + time, packets, 1, {{address_of(guest)}, has_others}});
  }

  // They are in no log of the exit.
  void lose(uint8_t guest, int packets) {
    while (packets-- > 0) send(of(guest, true));
  }

  // They are in no log of the tagger.
  void add(uint8_t guest, int packets) {
    while (packets-- > 0) deliver(0, of(guest));
  }

  uint64_t packets_of_unknown_contents(uint8_t guest) {
    std::set<uint64_t> flows;
    uint64_t packets = 0;
    for (const Verdict& verdict : saved().verdicts) {
      if (verdict.connection && verdict.connection->dest_port == 20000 + guest) flows.insert(verdict.flow);
      if (flows.contains(verdict.flow) && verdict.outcome == Outcome::kUnverifiable && !verdict.intact)
        packets += verdict.packets;
    }
    EXPECT_FALSE(flows.empty());
    return packets;
  }

  uint32_t serials = 0;
};

TEST(PortDoubts, N5303_ANewPortsLapseLeavesItsNeighboursBlocksAlone) {
  for (const Lapse::Kind kind : {Lapse::Kind::kDoubt, Lapse::Kind::kUnlogged, Lapse::Kind::kUnwatched}) {
    Guests chain;
    chain.lapse(PlayedChain::kExit, kind, 1000);
    chain.lapse(0, kind, 1000, true);
    chain.lose(kNew, 10);
    chain.add(kNew, 10);
    EXPECT_THAT(chain.findings(), IsEmpty());
    EXPECT_EQ(chain.packets_of_unknown_contents(kSteady), 0);
    EXPECT_TRUE(std::ranges::any_of(chain.saved().verdicts, [](const Verdict& verdict) {
      return verdict.reason == Reason::kTapBlind && verdict.packets >= 10;
    }));
  }
}

TEST(PortDoubts, N5303_AndHidesNoDeedAgainstThem) {
  for (const Lapse::Kind kind : {Lapse::Kind::kDoubt, Lapse::Kind::kUnwatched}) {
    Guests chain;
    chain.lapse(PlayedChain::kExit, kind, 1000, true);
    chain.lapse(0, kind, 1000, true);
    for (const uint8_t guest : {kNew, kUnlisted}) {
      chain.lose(guest, 10);
      chain.add(guest, 10);
    }
    chain.lose(kSteady, 7);
    chain.world.run_for(kSecond);
    chain.add(kSteady, 5);
    EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 7), Pair("inject tagger>firewall", 5)));
  }
}

TEST(PortDoubts, N5303_ItExcusesOnlyItsCountItsTimeAndItsOwnLink) {
  Guests chain;
  chain.lapse(PlayedChain::kExit, Lapse::Kind::kDoubt, 4);
  chain.lose(kNew, 10);
  chain.lose(kUnlisted, 1);  // The port takes no frame for another address.
  chain.world.run_for(kSecond);
  chain.add(kNew, 2);
  chain.lapse(PlayedChain::kExit, Lapse::Kind::kUnwatched, 0);
  chain.world.run_for(4 * kSecond);
  chain.lose(kNew, 20);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 27), Pair("inject tagger>firewall", 2)));
}

TEST(PortDoubts, N5303_ItHoldsAtAHighRateAndAcrossANewKeyAndANewOwner) {
  Guests chain;
  Random random(1);
  chain.every(10 * kMillisecond, 7 * kSecond, [&] {
    chain.lapse(PlayedChain::kExit, Lapse::Kind::kUnwatched, 0, true, kNew, 10 * kMillisecond);
    chain.lapse(0, Lapse::Kind::kUnwatched, 0, true, kNew, 10 * kMillisecond);
    chain.lose(kNew, 100);
    chain.add(kNew, 100);
  });
  chain.world.run_for(kSecond);
  chain.rotate_key(random);
  chain.world.run_for(kSecond);
  chain.lose(kSteady, 7);
  chain.world.run_for(kSecond);
  chain.verifier->kill();
  chain.verifier->start();
  chain.world.run_for(3500 * kMillisecond);
  chain.lose(kSteady, 3);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 10)));
}

TEST(PortDoubts, V407_AnAddressThatNoExitTakesIsDoubtedUnlessItIsANeighbours) {
  Guests chain;
  for (const uint8_t sender : {kUnlisted, kSteady}) {
    chain.lapse(0, Lapse::Kind::kMisaddressed, 0, false, sender);
    chain.lose(sender, sender == kSteady ? 7 : 10);
  }
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 7)));
}

TEST(PortDoubts, N8061_WithoutMacOwnAnAddressThatWasLoggedMayBeTheGuestsSecond) {
  Guests chain(false);
  chain.lapse(PlayedChain::kExit, Lapse::Kind::kDoubt, 7, true);
  chain.lapse(0, Lapse::Kind::kDoubt, 5, true);
  chain.lose(kSteady, 7);
  chain.add(kSteady, 5);
  EXPECT_THAT(chain.findings(), IsEmpty());
}

TEST(PortDoubts, Open_N5303_ABlindPortHidesNoNeighboursDropWithoutMacOwn) {
  Guests chain(false);
  chain.lapse(PlayedChain::kExit, Lapse::Kind::kUnwatched, 0, true);
  chain.lose(kSteady, 7);
  const auto findings = chain.findings();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(findings, ElementsAre(Pair("drop dpi>exit", 7))), "");
}

TEST(PortDoubts, N8060_FramesThatOnlyMayWaitHideNoNeighboursDrop) {
  Guests chain(false);
  chain.lapse(PlayedChain::kExit, Lapse::Kind::kUnlogged, 1000, true);
  chain.lose(kNew, 10);
  chain.lose(kSteady, 7);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 7)));
}

TEST(PortDoubts, N8062_AnExitsWordOfANewAddressCoversOnlyThat) {
  Guests chain;
  chain.lapse(PlayedChain::kExit, Lapse::Kind::kMisaddressed, 0, false, kUnlisted);
  chain.lose(kUnlisted, 10);
  chain.lose(kSteady, 7);
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("drop dpi>exit", 7)));
}

uint64_t neighbours_packets_lost_to_a_new_owner(int blind_packets_per_second) {
  Guests chain;
  chain.every(10 * kMillisecond, 3 * kSecond, [&] {
    chain.lapse(PlayedChain::kExit, Lapse::Kind::kUnwatched, 0, true, kNew, 10 * kMillisecond);
    chain.lose(kNew, blind_packets_per_second / 100);
  });
  chain.world.run_for(2500 * kMillisecond);
  chain.verifier->kill();
  chain.verifier->start();
  EXPECT_THAT(chain.findings(), IsEmpty());
  return chain.packets_of_unknown_contents(kSteady);
}

TEST(PortDoubts, N8063_ABusyBlindPortCostsItsNeighboursNothingAtANewOwner) {
  EXPECT_EQ(neighbours_packets_lost_to_a_new_owner(25'000), 0);
}

TEST(PortDoubts, Open_N8063_NorDoesAVeryBusyOne) {
  const uint64_t lost = neighbours_packets_lost_to_a_new_owner(250'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0), "");
}

}  // namespace
}  // namespace cw::lab::port_doubts_test
