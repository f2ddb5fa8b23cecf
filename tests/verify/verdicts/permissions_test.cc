#include "base/verdict_text.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"
#include "tests/verify/verdicts/stock_firewall.h"

namespace cw::lab::permissions_test {
namespace {

uint64_t total(Rig& rig, uint32_t Verdict::* count) {
  uint64_t sum = 0;
  for (const Verdict& verdict : rig.verdicts()) sum += verdict.*count;
  return sum;
}

// A lookalike's name is known only if no other was in the NAT in its run, so those are left out.
std::map<std::string, uint32_t> findings(Rig& rig) {
  const History history = rig.history();
  std::set<std::optional<Connection>> lookalikes;
  for (const History::Act& act : history.acts) {
    if (act.kind != Kind::kInject && history.packets[act.packet].renumbered)
      lookalikes.insert(act.connection);
  }
  std::map<std::string, uint32_t> all;
  for (const Verdict& verdict : rig.verdicts()) {
    for (const Finding& found : verdict.findings) {
      const auto name = lookalikes.contains(found.connection) ? std::nullopt : found.connection;
      all[format_findings({{found.kind, 0, found.where, name}})] += found.packets;
    }
  }
  return all;
}

class Translating : public testing::TestWithParam<std::tuple<Translation, double>> {
 protected:
  static Rig::Settings settings(TamperSettings tamper = {}) {
    const auto [translation, rate] = GetParam();
    // Which packet a link loses would depend on the tagger's timing, and that on the verifier's reports.
    return {.rate = rate, .path = {.loss = 0, .reorder = 0.01, .translation = translation}, .tamper = tamper};
  }

  // The watchers from that place on miss one packet in 100.
  static Audit run_with_misses(uint64_t seed, size_t from, double tampered) {
    Rig::Settings watched = settings({.packets = tampered});
    watched.seed = seed;
    watched.rate = std::min(watched.rate, 2000.0);
    watched.passive = true;
    watched.mishaps = {.unlogged = 0.01, .unlogged_from = from};
    Rig rig(watched);
    rig.run_traffic(12 * kSecond);
    return rig.finish();
  }
};

TEST_P(Translating, AnHonestChainIsCleanAndCounted) {
  Rig rig(settings());
  rig.run_traffic(12 * kSecond);
  const Audit audit = rig.finish();
  expect_all_exact(audit);
  EXPECT_GT(share(audit.timely, audit.packets), 0.85);
  EXPECT_GE(total(rig, &Verdict::policy_changes) + total(rig, &Verdict::policy_drops) + audit.all_acts().done,
            audit.packets);
}

TEST_P(Translating, TamperingIsFoundExactlyWithOrWithoutTheVerifiersCrashes) {
  const auto run = [](bool crashes) {
    Rig rig(settings({.packets = 0.002, .strays = 0.5}));
    for (int turn = 0; turn < 8; ++turn) {
      rig.run_traffic(kSecond + turn * 170 * kMillisecond);
      if (crashes) rig.verifier().kill();
      rig.run_traffic(turn * 90 * kMillisecond);
      if (crashes) rig.verifier().start();
    }
    const Audit audit = rig.finish();
    expect_all_exact(audit);
    EXPECT_GT(audit.all_acts().done, 5);
    // The order of the forged packets decides the others' bytes, and so which of them the firewall blocks.
    return std::tuple(findings(rig),
                      total(rig, &Verdict::policy_changes) + total(rig, &Verdict::policy_drops));
  };
  const auto [found, counted] = run(true);
  const auto [steadily_found, steadily_counted] = run(false);
  EXPECT_EQ(steadily_counted, counted);
  EXPECT_THAT(steadily_found, testing::ContainerEq(found));
}

TEST_P(Translating, AWitnessThatLosesItsTiesAccusesNobody) {
  Rig rig(settings());
  for (int turn = 0; turn < 3; ++turn) {
    rig.run_traffic(3 * kSecond);
    rig.stall_firewall(150 * kMillisecond);
    rig.run_traffic(100 * kMillisecond);
    rig.tap(1).kill();
    rig.tap(1).start();
  }
  rig.run_traffic(3 * kSecond);
  const Audit audit = rig.finish();
  EXPECT_THAT(audit.wrong, testing::IsEmpty());
  EXPECT_THAT(audit.unknown, testing::Not(testing::IsEmpty()));
}

TEST_P(Translating, AStalledNatIsNotAccusedEvenOnceItsPacketsAreForgotten) {
  Rig rig(settings());
  for (const Nanos stall : {2 * kSecond, 6 * kSecond}) {
    rig.run_traffic(4 * kSecond);
    rig.stall_firewall(stall);
    rig.run_traffic(stall);
  }
  rig.run_traffic(4 * kSecond);
  rig.finish();
  EXPECT_THAT(findings(rig), testing::IsEmpty());
}

TEST_P(Translating, ALaterWatchersMissesMisplaceNoFinding) {
  for (uint64_t seed = 1; seed <= 3; ++seed)
    EXPECT_THAT(run_with_misses(seed, 2, 0.002).wrong, testing::IsEmpty()) << seed;
}

// A packet that the NAT's witness missed is known by no name further on, so a deed may take its excuse.
TEST_P(Translating, TheNatsOwnMissesAccuseNobodyAndHideFewDeeds) {
  EXPECT_THAT(run_with_misses(1, 1, 0).wrong, testing::IsEmpty());
  for (const uint64_t seed : {1, 5, 13, 27}) {
    const Audit audit = run_with_misses(seed, 1, 0.002);
    EXPECT_FALSE(audit.kinds_of_wrong.contains(Audit::kFalseClean)) << seed;
    EXPECT_FALSE(audit.kinds_of_wrong.contains(Audit::kUntouchedAccused)) << seed;
    EXPECT_GT(audit.all_acts().tampered, audit.all_acts().done / 2) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, Translating,
                         testing::Combine(testing::Values(Translation::kAddress, Translation::kEverything),
                                          testing::Values(300, 5000)));

TEST(SlowLane, OnePacketThatIsHeldLongMakesNoLaterVerdictLate) {
  PlayedChain chain;
  Random random(1);
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    if (hop != PlayedChain::kFirewall) return false;
    if (PlayedChain::serial(datagram) % 130 != 50) return random.chance(0.1);
    chain.deliver(hop, datagram, kSecond);
    return true;
  };
  const Nanos end = chain.tap(0).steady_wall() + 27 * kSecond;
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 60 * kMillisecond, 30 * kSecond);
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
  const MemoryLedger::Chain& saved = chain.saved();
  for (size_t each = 0; saved.verdicts.at(each).last_time < end; ++each)
    EXPECT_LE(saved.saved_at[each] - saved.verdicts[each].last_time, 2 * kSecond) << each;
}

// The NAT forgets its connections meanwhile, as it sees no packet, and it rejects every tenth.
TEST(PausedWitness, DoesNotAgeThePacketsThatWaitForIt) {
  for (const Nanos pause : {5 * kSecond, 33 * kSecond}) {
    PlayedChain chain(1, {"nat", "reject"});
    const Nanos paused_at = chain.world.now() + 2 * kSecond;
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      if (hop != PlayedChain::kFirewall) return false;
      const Frame frame(datagram.begin() + packet::kVxlanSize, datagram.end());
      Connection outer = packet::parse(masqueraded(frame)).connection;
      outer.src_port += chain.world.now() > paused_at + kSecond ? 1 : 0;
      const bool rejects = PlayedChain::serial(datagram) % 10 == 0;
      chain.deliver(hop, wrapped(rejects ? icmp_error(frame, "192.0.2.1") : with_ends(frame, outer)));
      return true;
    };
    chain.world.after(2 * kSecond, [&] { chain.tap(1).pause(); });
    chain.world.after(2 * kSecond + pause, [&] { chain.tap(1).resume(); });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 100 * kMillisecond,
               pause + 5 * kSecond);
    EXPECT_THAT(chain.findings(), testing::IsEmpty()) << pause;
  }
}

// The next function's delay keeps the verifier from seeing that the old packets left before the new ones.
TEST(NewKey, WhatAPausedFunctionHeldIsNotInjected) {
  constexpr size_t kIds = 3;
  constexpr size_t kDpi = 5;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    PlayedChain chain(seed);
    Random random(seed);
    const Nanos pause = chain.world.now() + 2 * kSecond;
    chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
      const Nanos now = chain.world.now();
      const bool is_paused = hop == kIds && now >= pause && now < pause + 2 * kSecond;
      if (is_paused) chain.deliver(hop, datagram, pause + 2 * kSecond - now);
      if (hop == kDpi) chain.deliver(hop, datagram, 250 * kMillisecond);
      return is_paused || hop == kDpi;
    };
    chain.world.after(2500 * kMillisecond, [&] { chain.rotate_key(random); });
    chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 10 * kMillisecond, 8 * kSecond);
    EXPECT_THAT(chain.findings(), testing::IsEmpty()) << seed;
  }
}

TEST(Translation, WithoutPermissionIsModifyAndSaysWhichItLacks) {
  Rig rig({.path = {.translation = Translation::kForbidden}, .start_up = 4 * kSecond});
  rig.run_traffic(8 * kSecond);
  rig.finish();
  uint64_t explained = 0;
  for (const Verdict& verdict : rig.verdicts()) {
    EXPECT_NE(verdict.outcome, Outcome::kClean);
    for (const Finding& found : verdict.findings) {
      if (found.explained_by == kNat && found.kind == Kind::kModify) explained += found.packets;
    }
  }
  EXPECT_GT(share(explained, total(rig, &Verdict::packets)), 0.9);
}

// Only the last error is about no packet that entered.
TEST(Permissions, N2803_AFunctionMayRejectWhatItsChainDoesNotSelect) {
  PlayedChain chain(1, {"reject"}, [](pb::Chain& settings) { settings.add_select("not udp port 123"); });
  const auto reject = [&](const PlayedChain::Datagram& datagram) {
    const Frame frame(datagram.begin() + packet::kVxlanSize, datagram.end());
    chain.deliver(PlayedChain::kFirewall, wrapped(icmp_error(frame, "192.0.2.1")));
    return true;
  };
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    return hop == PlayedChain::kFirewall && reject(datagram);
  };
  chain.world.run_for(40 * kSecond);
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth, 123); }, kSecond / 10, kSecond);
  reject(PlayedChain::packet(99, 123));
  EXPECT_EQ(chain.findings(), (PlayedChain::Counts{{"inject firewall", 1}}));
}

TEST(Permissions, N3340_EachUnselectedPacketThatAWitnessMissedExplainsOnlyTwoAnswers) {
  PlayedChain chain(1, {"reject"}, [](pb::Chain& settings) { settings.add_select("not udp port 123"); });
  const auto reject = [&](uint32_t nth) {
    const PlayedChain::Datagram datagram = PlayedChain::packet(nth, 123);
    const Frame frame(datagram.begin() + packet::kVxlanSize, datagram.end());
    chain.deliver(PlayedChain::kFirewall, wrapped(icmp_error(frame, "192.0.2.1")));
    chain.world.run_for(kSecond / 10);
  };
  const auto miss = [&](uint64_t packets) {
    sim::Process& witness = chain.tap(PlayedChain::kFirewall);
    witness.program<SimTap>()->tap().miss_unselected(1, packets, witness.now());
  };
  chain.world.run_for(40 * kSecond);
  miss(2);
  chain.deliver(PlayedChain::kFirewall, PlayedChain::packet(50));
  for (uint32_t nth = 0; nth < 5; ++nth) reject(nth);
  miss(2);
  chain.world.run_for(31 * kSecond);
  reject(5);
  EXPECT_EQ(chain.findings(), (PlayedChain::Counts{{"inject firewall", 3}}));
}

TEST(Permissions, Q21_NorAnyAnswerToAConnectionThatIsSelected) {
  PlayedChain chain(1, {"reject"}, [](pb::Chain& settings) { settings.add_select("not tcp"); });
  chain.world.run_for(40 * kSecond);
  sim::Process& witness = chain.tap(PlayedChain::kFirewall);
  witness.program<SimTap>()->tap().miss_unselected(1, 1000, witness.now());
  for (uint32_t nth = 0; nth < 5; ++nth) {
    const PlayedChain::Datagram datagram = PlayedChain::packet(nth, 123);
    const Frame frame(datagram.begin() + packet::kVxlanSize, datagram.end());
    chain.deliver(PlayedChain::kFirewall, wrapped(icmp_error(frame, "192.0.2.1")), nth * kSecond);
  }
  EXPECT_EQ(chain.findings(), (PlayedChain::Counts{{"inject firewall", 5}}));
}

}  // namespace
}  // namespace cw::lab::permissions_test
