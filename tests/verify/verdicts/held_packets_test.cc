// A hop holds a packet for many seconds, and a tap begins a new log meanwhile.
#include <gtest/gtest-spi.h>

#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::held_packets_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr uint16_t kHeldPort = 5000;

// Times are in seconds after the packet was sent.
struct Hold {
  size_t hop = PlayedChain::kFirewall;
  std::vector<std::string> allowed;
  std::vector<double> loses_may_drop;  // With the next key.
  std::vector<double> new_keys;
  std::vector<double> may_reject;  // Once at most. It comes with the next key.
  std::vector<double> restarts;    // Of the firewall's witness.
  std::vector<double> verifier_restarts;
  std::vector<double> leaves;  // Once each.
  std::vector<double> leaves_unchanged;
  std::vector<double> forgeries;
  uint16_t leaves_to = kHeldPort;
  bool blocks_all = false;  // Or only this packet.
};

PlayedChain::Counts findings_of(const Hold& hold, uint64_t* late_doubted = nullptr) {
  PlayedChain chain(1, hold.allowed, [](pb::Chain& each) { each.mutable_functions(0)->set_may_drop(true); });
  Random random(1);
  const PlayedChain::Datagram held = PlayedChain::packet(1'000'000, kHeldPort);
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    return hop == hold.hop && (datagram == held || hold.blocks_all);
  };
  const auto at = [&](const std::vector<double>& times, const std::function<void()>& task) {
    for (const double time : times) chain.world.after(static_cast<Nanos>((2 + time) * kSecond), task);
  };
  const Nanos late = chain.tap(0).steady_wall() + 9 * kSecond;
  at({0}, [&] { chain.send(held); });
  at(hold.new_keys, [&] { chain.rotate_key(random); });
  at(hold.loses_may_drop, [&] { chain.set_may_drop(false); });
  at(hold.may_reject, [&] { chain.allow("reject"); });
  at(hold.restarts, [&] { chain.tap(1).restart(); });
  at(hold.verifier_restarts, [&] { chain.verifier->restart(); });
  at(hold.leaves, [&] { chain.deliver(hold.hop, PlayedChain::packet(1'000'000, hold.leaves_to)); });
  at(hold.leaves_unchanged, [&] { chain.deliver(hold.hop, held); });
  at(hold.forgeries, [&] { chain.deliver(hold.hop, PlayedChain::packet(1'000'001, kHeldPort)); });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kSecond / 200, 40 * kSecond);
  const PlayedChain::Counts findings = chain.findings();
  for (const Verdict& verdict : chain.saved().verdicts) {
    if (late_doubted != nullptr && verdict.flow == kStrayFlow && !verdict.intact && verdict.first_time > late)
      *late_doubted += verdict.packets;
  }
  return findings;
}

auto one_injection() { return ElementsAre(Pair("inject firewall", 1)); }

TEST(HeldPackets, OneThatWasBlockedIsNoInjectionAfterNewKeys) {
  EXPECT_THAT(findings_of({.new_keys = {3}, .leaves = {8}}), IsEmpty());
  EXPECT_THAT(findings_of({.new_keys = {3, 10, 20}, .leaves = {29}}), IsEmpty());
  EXPECT_THAT(findings_of({.allowed = {"nat"}, .new_keys = {3}, .leaves = {8}}), IsEmpty());
}

TEST(HeldPackets, OneIsNoInjectionWheneverTheKeyComes) {
  for (int step = -10; step <= 10; ++step)
    EXPECT_THAT(findings_of({.new_keys = {step * 0.015}, .leaves = {8}}), IsEmpty()) << step;
  for (int step = 0; step <= 10; ++step)
    EXPECT_THAT(findings_of({.new_keys = {3}, .leaves = {5.5 + step * 0.1}}), IsEmpty()) << step;
}

TEST(HeldPackets, ANewKeyExcusesNoOtherPacket) {
  EXPECT_THAT(findings_of({.new_keys = {3}, .forgeries = {8}}), one_injection());
  EXPECT_THAT(findings_of({.new_keys = {3}, .leaves = {8, 10}}), one_injection());
  EXPECT_THAT(findings_of({.new_keys = {3}, .leaves = {4, 10}}), one_injection());
  EXPECT_THAT(findings_of({.new_keys = {3}, .leaves = {2, 10}}), one_injection());
  EXPECT_THAT(findings_of({.new_keys = {3}, .leaves = {34}}), one_injection());
}

TEST(HeldPackets, OneThatWasBlockedIsNoInjectionAfterARestart) {
  EXPECT_THAT(findings_of({.restarts = {3}, .leaves = {8}}), IsEmpty());
  EXPECT_THAT(findings_of({.restarts = {3}, .leaves = {29}, .blocks_all = true}), IsEmpty());
  EXPECT_THAT(findings_of({.restarts = {20}, .leaves = {29}}), IsEmpty());
}

TEST(HeldPackets, ARestartExcusesNoOtherPacket) {
  EXPECT_THAT(findings_of({.restarts = {3}, .forgeries = {8}}), one_injection());
  EXPECT_THAT(findings_of({.restarts = {3}, .leaves = {8, 10}}), one_injection());
  EXPECT_THAT(findings_of({.restarts = {3}, .leaves = {37}}), one_injection());
}

TEST(HeldPackets, N386_OneThatWasToldAsDroppedIsNoInjectionAfterANewKey) {
  const auto only_dropped = ElementsAre(Pair("drop firewall>ids", 1));
  EXPECT_THAT(findings_of({.hop = 2, .leaves = {8}}), only_dropped);
  EXPECT_THAT(findings_of({.hop = 2, .new_keys = {3}, .leaves = {8}}), only_dropped);
}

TEST(HeldPackets, OneThatIsTranslatedIsNoInjectionAfterANewKey) {
  EXPECT_THAT(findings_of({.allowed = {"nat"}, .leaves = {8}, .leaves_to = 81}), IsEmpty());
  EXPECT_THAT(findings_of({.allowed = {"nat"}, .new_keys = {3}, .leaves = {8}, .leaves_to = 81}), IsEmpty());
  EXPECT_THAT(findings_of({.allowed = {"nat"}, .new_keys = {3, 10}, .leaves = {20}, .leaves_to = 81}),
              IsEmpty());
  EXPECT_THAT(findings_of({.allowed = {"nat"}, .new_keys = {3}, .leaves = {8, 10}, .leaves_to = 81}),
              one_injection());
  EXPECT_THAT(findings_of({.allowed = {"nat"}, .new_keys = {3}, .forgeries = {8}}), one_injection());
}

TEST(HeldPackets, OneThatLeftTranslatedMayNotLeaveUnchangedToo) {
  for (const double first : {2, 8}) {
    for (const std::vector<double>& new_keys : {std::vector<double>(), {1}}) {
      EXPECT_THAT(findings_of({.allowed = {"nat"},
                               .new_keys = new_keys,
                               .leaves = {first},
                               .leaves_unchanged = {10},
                               .leaves_to = 81}),
                  one_injection())
          << first << " s, keys " << new_keys.size();
    }
  }
}

TEST(HeldPackets, OneIsFollowedThroughANewKeyAndANewPermissionInEitherOrder) {
  for (const double permitted : {0.5, 2.0}) {
    SCOPED_TRACE(permitted);
    Hold hold{
        .allowed = {"nat"}, .new_keys = {1, 3}, .may_reject = {permitted}, .leaves = {8}, .leaves_to = 81};
    EXPECT_THAT(findings_of(hold), IsEmpty());
    // New ties do not know what was blocked, so the translated one of its two exits is in doubt.
    hold.leaves_unchanged = {10};
    uint64_t doubted = 0;
    EXPECT_THAT(findings_of(hold, &doubted), IsEmpty());
    EXPECT_EQ(doubted, 1);
    hold.leaves = {};
    EXPECT_THAT(findings_of(hold), IsEmpty());
  }
}

TEST(HeldPackets, Open_N1260_OneThatLeavesTwiceAfterANewPermissionIsAnInjection) {
  const auto findings = findings_of({.allowed = {"nat"},
                                     .new_keys = {1, 3},
                                     .may_reject = {0.5},
                                     .leaves = {8},
                                     .leaves_unchanged = {10},
                                     .leaves_to = 81});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(findings, one_injection()), "findings");
}

TEST(HeldPackets, N750_OneThatEntersAfterANewKeyMayNotLeaveTwiceEither) {
  Hold hold{.allowed = {"nat"}, .leaves = {5}, .leaves_unchanged = {7}, .leaves_to = 81};
  EXPECT_THAT(findings_of(hold), one_injection());
  hold.new_keys = {-1};
  EXPECT_THAT(findings_of(hold), one_injection());
}

// It holds each packet for a while, some for seconds, and translates those that entered well within its
// permission.
TEST(HeldPackets, H308_AnHonestNatIsNotAccusedAsItsPermissionsChange) {
  const std::vector<std::vector<std::string>> steps{
      {}, {"nat"}, {"nat", "reject"}, {"nat", "normalize"}, {"nat"}, {}, {"normalize"}, {"nat"}, {}};
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    PlayedChain chain(seed, {},
                      [&](pb::Chain& each) { each.mutable_functions(0)->set_may_drop(seed % 2 == 0); });
    Random random(seed);
    const Nanos hold = seed % 3 == 0 ? kSecond : 20 * kMillisecond;
    const uint32_t lookalikes = seed > 8 ? 4 : 1;
    std::map<PlayedChain::Datagram, PlayedChain::Datagram> leaves_as;
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      if (hop != PlayedChain::kFirewall) return false;
      chain.deliver(hop, leaves_as.at(datagram), seed % 2 == 0 && random.chance(0.02) ? 9 * kSecond : hold);
      return true;
    };
    uint32_t serial = 0;
    for (uint16_t ports = 1000; const std::vector<std::string>& allowed : steps) {
      chain.set_allowed(allowed);
      chain.rotate_key(random);
      const auto make = [&](uint32_t nth) {
        const bool translates = std::ranges::count(allowed, "nat") > 0 && nth >= 400 && nth < 700;
        const uint16_t port = (translates ? ports : 500) + serial % lookalikes;
        const uint32_t contents = serial++ / lookalikes;
        const PlayedChain::Datagram sent = PlayedChain::packet(contents, port);
        leaves_as[sent] = PlayedChain::packet(contents, translates ? port + 5000 : port);
        return sent;
      };
      if (seed % 4 == 1) chain.world.after(random.below(4 * kSecond), [&] { chain.verifier->restart(); });
      chain.send(make, kSecond / 200, (seed % 5 == 0 ? 36 : 4) * kSecond);
      ports += 10;
    }
    EXPECT_THAT(chain.findings(), IsEmpty()) << seed;
  }
}

// It translates one connection until it loses the permission, and then lets that pass as it is.
TEST(HeldPackets, ALiveConnectionIsNotAccusedWhenNatIsWithdrawn) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    std::vector<std::string> allowed{"nat"};
    if (seed % 3 > 0) allowed.emplace_back(seed % 3 == 1 ? "normalize" : "reject");
    PlayedChain chain(seed, allowed,
                      [&](pb::Chain& each) { each.mutable_functions(0)->set_may_drop(seed % 2 == 0); });
    Random random(seed);
    uint16_t port = 81;
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      if (hop != PlayedChain::kFirewall) return false;
      chain.deliver(hop, PlayedChain::packet(PlayedChain::serial(datagram), port),
                    seed > 6 ? 2 * kSecond : kMillisecond);
      return true;
    };
    chain.world.after(35 * kSecond, [&] {
      port = 80;
      chain.set_allowed({allowed.begin() + 1, allowed.end()});
      chain.rotate_key(random);
    });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth, 80); }, kSecond / 50, 80 * kSecond);
    EXPECT_THAT(chain.findings(), IsEmpty()) << seed;
  }
}

TEST(HeldPackets, N2602_ANatIsNotAccusedWhileItsWitnessLacksThePermission) {
  for (const std::string permission : {"nat", "drop udp"}) {
    PlayedChain chain(1, {}, [](pb::Chain& each) { each.mutable_functions(0)->set_may_drop(false); });
    Random random(1);
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      const uint32_t serial = PlayedChain::serial(datagram);
      if (hop != PlayedChain::kFirewall || serial < 600) return false;
      if (permission == "nat") chain.deliver(hop, PlayedChain::packet(serial, 81), 50 * kMillisecond);
      return true;
    };
    chain.world.after(kSecond, [&] {
      chain.deaf = PlayedChain::kFirewall;
      chain.world.network().isolate(chain.tap(1).address());
      chain.allow(permission);
      chain.rotate_key(random);
    });
    chain.world.after(8 * kSecond, [&] {
      chain.deaf.reset();
      chain.world.network().heal();
      chain.rotate_key(random);
    });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth, nth < 600 ? 79 : 80); }, kSecond / 200,
               12 * kSecond);
    EXPECT_THAT(chain.findings(), IsEmpty()) << permission;
  }
}

// The witness's one run begins before the change. Returns the verdict on a packet that got a trailer so
// many seconds after it. The witness hears after 7.
Verdict add_a_trailer_unheard(const std::vector<std::string>& before, const std::vector<std::string>& after,
                              uint32_t seconds = 5) {
  PlayedChain chain(1, before);
  Random random(1);
  Nanos sent = 0;
  chain.play = [&](size_t hop, PlayedChain::Datagram datagram) {
    if (hop != PlayedChain::kFirewall || PlayedChain::serial(datagram) != 40 + 10 * seconds) return false;
    sent = chain.tap(0).steady_wall();
    datagram.insert(datagram.end(), 8, 7);
    chain.deliver(hop, datagram);
    return true;
  };
  chain.world.after(kSecond, [&] { chain.world.network().isolate(chain.tap(1).address()); });
  chain.world.after(4 * kSecond, [&] {
    chain.deaf = PlayedChain::kFirewall;
    chain.set_allowed(after);
    chain.rotate_key(random);
  });
  chain.world.after(11 * kSecond, [&] {
    chain.deaf.reset();
    chain.world.network().heal();
    chain.rotate_key(random);
  });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth, kHeldPort); }, kSecond / 10, 16 * kSecond);
  EXPECT_THAT(chain.findings(), IsEmpty());
  return chain.block_of(kHeldPort, sent);
}

TEST(AWitnessThatIsCutOff, N2601_AccusesNobodyOfANewPermission) {
  EXPECT_EQ(add_a_trailer_unheard({}, {"trailer"}).reason, Reason::kSettingsChanged);
}

TEST(AWitnessThatIsCutOff, N2600_VouchesForNoUseOfAWithdrawnOne) {
  EXPECT_EQ(add_a_trailer_unheard({"trailer"}, {}).reason, Reason::kSettingsChanged);
}

TEST(AWitnessThatIsCutOff, N2740_NorOnceItHasHeard) {
  EXPECT_EQ(add_a_trailer_unheard({"trailer"}, {}, 8).reason, Reason::kSettingsChanged);
}

TEST(HeldPackets, N2742_OneMayLeaveLongAfterMayDropIsWithdrawn) {
  for (const std::vector<double>& moves : {std::vector<double>(), {4}, {15}}) {
    Hold hold{.loses_may_drop = {1}, .new_keys = {2}, .verifier_restarts = moves, .leaves = {29}};
    EXPECT_THAT(findings_of(hold), IsEmpty());
    hold.leaves = {7, 20};
    EXPECT_THAT(findings_of(hold), one_injection());
    hold.leaves = {37};
    EXPECT_THAT(findings_of(hold), one_injection());
  }
}

TEST(HeldPackets, N2609_OneMayLeaveWithATrailerForThreeSecondsAfterThatIsWithdrawn) {
  PlayedChain chain(1, {"trailer"});
  Random random(1);
  chain.play = [&](size_t hop, PlayedChain::Datagram datagram) {
    if (hop != PlayedChain::kFirewall) return false;
    datagram.insert(datagram.end(), 8, 7);
    chain.deliver(hop, datagram, kSecond);
    return true;
  };
  chain.send(PlayedChain::packet(1));
  chain.set_allowed({});
  chain.rotate_key(random);
  chain.world.run_for(3 * kSecond);
  chain.send(PlayedChain::packet(2));
  EXPECT_THAT(chain.findings(), ElementsAre(Pair("modify firewall", 1)));
}

// Until then it has the logs of a held packet that leaves translated.
TEST(HeldPackets, N387_AForgeryIsToldFrom33sAfterANatsWitnessRestarted) {
  for (const double early : {15, 35}) {
    uint64_t doubted = 0;
    EXPECT_THAT(findings_of({.allowed = {"nat"}, .restarts = {3}, .forgeries = {early}}, &doubted),
                IsEmpty());
    EXPECT_EQ(doubted, 1) << early;
  }
  EXPECT_THAT(findings_of({.allowed = {"nat"}, .restarts = {3}, .forgeries = {37.5}}), one_injection());
}

void expect_n387(const Hold& hold) { EXPECT_THAT(findings_of(hold), IsEmpty()); }

TEST(HeldPackets, N387_OneOfManyBlockedLongBeforeARestartIsNoInjection) {
  expect_n387({.restarts = {12}, .leaves = {20}, .blocks_all = true});
}

TEST(HeldPackets, N387_OneIsNoInjectionAfterARestartAndANewKeyOrVerifier) {
  expect_n387({.new_keys = {3.5}, .restarts = {2}, .leaves = {8}});
  expect_n387({.allowed = {"nat"}, .new_keys = {3.5}, .restarts = {2}, .leaves = {8}});
  expect_n387({.restarts = {2}, .verifier_restarts = {10}, .leaves = {16}});
  expect_n387({.restarts = {10}, .verifier_restarts = {8}, .leaves = {16}});
}

TEST(HeldPackets, N387_OneThatIsTranslatedIsNoInjectionAfterARestart) {
  expect_n387({.allowed = {"nat"}, .restarts = {3}, .leaves = {8}, .leaves_to = 81});
}

TEST(HeldPackets, NoRestartLeavesALaterInjectionInDoubt) {
  EXPECT_THAT(findings_of({.restarts = {12}, .forgeries = {20}, .blocks_all = true}), one_injection());
  EXPECT_THAT(findings_of({.new_keys = {3.5}, .restarts = {2}, .forgeries = {8}}), one_injection());
  EXPECT_THAT(findings_of({.restarts = {2}, .verifier_restarts = {10}, .forgeries = {16}}), one_injection());
  EXPECT_THAT(findings_of({.new_keys = {3}, .forgeries = {20}, .blocks_all = true}), one_injection());
  EXPECT_THAT(findings_of({.verifier_restarts = {3}, .forgeries = {20}, .blocks_all = true}),
              one_injection());
  EXPECT_THAT(findings_of({.new_keys = {10}, .restarts = {2}, .forgeries = {33}, .blocks_all = true}),
              one_injection());
}

// The firewall blocks a tenth of a connection's packets, and holds another tenth for 4 s.
PlayedChain::Counts findings_beside_blocking(const std::function<void(PlayedChain&)>& event) {
  PlayedChain chain(1, {}, [](pb::Chain& each) { each.mutable_functions(0)->set_may_drop(true); });
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    const uint32_t digit = PlayedChain::serial(datagram) % 10;
    if (hop == PlayedChain::kFirewall && digit == 3) chain.deliver(hop, datagram, 4 * kSecond);
    return hop == PlayedChain::kFirewall && (digit == 3 || digit == 7);
  };
  chain.world.after(6 * kSecond, [&] { event(chain); });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, kSecond / 100, 13 * kSecond);
  return chain.findings();
}

TEST(HeldPackets, NoneIsTakenForABlockedOneThatWasAltered) {
  Random random(1);
  EXPECT_THAT(findings_beside_blocking([](PlayedChain&) {}), IsEmpty());
  EXPECT_THAT(findings_beside_blocking([&](PlayedChain& chain) { chain.rotate_key(random); }), IsEmpty());
  EXPECT_THAT(findings_beside_blocking([](PlayedChain& chain) { chain.tap(1).restart(); }), IsEmpty());
}

}  // namespace
}  // namespace cw::lab::held_packets_test
