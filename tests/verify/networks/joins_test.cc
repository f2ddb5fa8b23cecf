// Instances that join and leave excuse only their own packets and time.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lab/rig/network_rig.h"

namespace cw::lab::joins_test {
namespace {

using testing::IsEmpty;
using Stage = NetworkRig::Stage;

constexpr int kTagger = 0;
constexpr int kFirewall = 1;
constexpr int kIds = 2;
constexpr int kExit = 3;

// Its taps are in the kernel.
NetworkRig both_ways(double rate, double blocks = 0) {
  return {1,
          {{.name = "tagger", .ways = Stage::kTogether}, {.name = "fw", .blocks = blocks}, {"ids"}, {"exit"}},
          rate};
}

void expect_all_told(NetworkRig& rig) {
  const NetworkRig::Report report = rig.finish();
  EXPECT_THAT(report.wrongs, IsEmpty());
  EXPECT_EQ(report.hidden.size(), 0) << "the first at " << report.hidden.front().time / kMillisecond << " ms";
}

size_t findings_in(const NetworkRig& rig) {
  size_t packets = 0;
  for (const Verdict& verdict : rig.verdicts()) {
    for (const Finding& finding : verdict.findings) packets += finding.packets;
  }
  return packets;
}

size_t records_of(const NetworkRig& rig, Reason reason) {
  return std::ranges::count_if(rig.verdicts(),
                               [&](const Verdict& each) { return each.open_ended && each.reason == reason; });
}

// The link to the firewall drops 20 packets a second, in both directions.
void drop_for(NetworkRig& rig, Nanos time) {
  for (int deed = 0; deed < time / (50 * kMillisecond); ++deed) {
    rig.tamper({.kind = Kind::kDrop, .stage = kFirewall, .back = deed % 2 == 1});
    rig.run_traffic(50 * kMillisecond);
  }
}

TEST(AnInstanceThatJoins, N4664_HidesNoDropOnTheLinkToItsStage) {
  for (const Nanos late : {Nanos{0}, 300 * kMillisecond, 2 * kSecond}) {
    for (const bool carries : {false, true}) {
      for (const bool moves : {false, true}) {
        SCOPED_TRACE(fmt::format("late {} carries {} moves {}", late, carries, moves));
        NetworkRig rig = both_ways(200);
        rig.run_traffic(5 * kSecond);
        drop_for(rig, kSecond);
        rig.set_deaf(kFirewall, 1, true);
        rig.list(kFirewall, {0, 1});
        if (late > 0) rig.tap(kFirewall, 1).kill();
        if (carries) rig.steer(kFirewall, {0, 1});
        drop_for(rig, late);
        if (late > 0) rig.tap(kFirewall, 1).start();
        rig.set_deaf(kFirewall, 1, false);
        drop_for(rig, 4 * kSecond);
        if (moves) rig.verifier().restart();
        rig.run_traffic(2 * kSecond);
        expect_all_told(rig);
      }
    }
  }
}

TEST(AnInstanceThatJoins, N8092_NorIfItHasBeenListedBefore) {
  for (const Nanos away : {500, 2000, 4500, 8000, 20'000}) {
    for (const bool is_paused : {false, true}) {
      SCOPED_TRACE(fmt::format("away {} paused {}", away, is_paused));
      NetworkRig rig = both_ways(200);
      rig.run_traffic(5 * kSecond);
      rig.list(kFirewall, {0, 1});
      rig.run_traffic(4500 * kMillisecond);
      rig.list(kFirewall, {0});
      rig.run_traffic(away * kMillisecond);
      is_paused ? rig.tap(kFirewall, 1).pause() : rig.tap(kFirewall, 1).kill();
      rig.list(kFirewall, {0, 1});
      rig.run_traffic(decide::kLookAhead);  // Its earlier log cannot be read, which is a gap of its own.
      drop_for(rig, 4 * kSecond);
      is_paused ? rig.tap(kFirewall, 1).resume() : rig.tap(kFirewall, 1).start();
      rig.run_traffic(6 * kSecond);
      EXPECT_THAT(rig.finish().wrongs, IsEmpty());
      EXPECT_EQ(findings_in(rig), 80);
    }
  }
}

// The firewall may translate, so only the number of packets that it lets out says how many it has got.
TEST(AnInstanceThatJoins, N4664_ExcusesOneDropForEachPacketThatItMayHaveChanged) {
  NetworkRig rig = both_ways(200);
  rig.change([](pb::Chain& chain) { chain.mutable_functions(0)->add_allow("nat"); });
  rig.run_traffic(45 * kSecond);
  rig.list(kFirewall, {0, 1});
  rig.tap(kFirewall, 1).kill();
  rig.steer(kFirewall, {0, 1});
  drop_for(rig, kSecond);
  rig.steer(kFirewall, {0});
  rig.tap(kFirewall, 1).start();
  rig.run_traffic(4 * kSecond);
  EXPECT_THAT(rig.finish().wrongs, IsEmpty());
  EXPECT_EQ(findings_in(rig), 20);
}

// A drop on the way to either looks like a packet that the joiner has kept. Its tap is down for 2 s.
TEST(AnInstanceThatJoins, N4664_ExcusesNothingOnceItsLogHasBegun) {
  for (const int stage : {kFirewall, kExit}) {
    for (const Nanos late : {1500, 2000, 2500, 3000}) {
      SCOPED_TRACE(fmt::format("stage {} late {}", stage, late));
      NetworkRig rig = both_ways(200, 0.01);
      rig.run_traffic(5 * kSecond);
      rig.list(stage, {0, 1});
      rig.tap(stage, 1).kill();
      rig.run_traffic(late * kMillisecond);
      rig.tap(stage, 1).start();
      rig.run_traffic(50 * kMillisecond);
      for (int deed = 0; deed < 40; ++deed) {
        rig.tamper({Kind::kDrop, stage});
        rig.run_traffic(50 * kMillisecond);
      }
      rig.run_traffic(4 * kSecond);
      expect_all_told(rig);
    }
  }
}

// What it got may have been blocked, or have passed the next stage unlogged too.
TEST(AnInstanceThatJoins, N4664_IsAccusedOfNothingThatItMayHaveDone) {
  for (const int also : {kFirewall, kIds, kExit}) {
    SCOPED_TRACE(also);
    NetworkRig rig = both_ways(500, also == kFirewall ? 0.2 : 0);
    rig.run_traffic(5 * kSecond);
    for (const int stage : std::set{kFirewall, also}) {
      rig.list(stage, {0, 1});
      rig.tap(stage, 1).kill();
      rig.steer(stage, {0, 1});
    }
    rig.run_traffic(2 * kSecond);
    for (const int stage : std::set{kFirewall, also}) rig.tap(stage, 1).start();
    rig.run_traffic(4 * kSecond);
    EXPECT_THAT(rig.finish().wrongs, IsEmpty());
  }
}

// So many findings leave a checkpoint no room for the names of what the instance may have got.
TEST(AnInstanceThatJoins, N8042_HidesNoInjectionBelowIfItLeavesAtOnce) {
  for (const double blocks : {0.0, 0.01}) {
    NetworkRig rig = both_ways(4000, blocks);
    rig.world().run_for(30 * kSecond);  // Until the firewall can hold nothing from before its witness.
    rig.run_traffic(5 * kSecond);
    constexpr int kInjections = 2400;
    for (int deed = 0; deed < kInjections; ++deed) {
      if (deed == 1400) rig.list(kFirewall, {0, 1});
      if (deed == 1600) rig.list(kFirewall, {0});
      rig.tamper({Kind::kInject, kIds});
      rig.run_traffic(5 * kMillisecond);
    }
    rig.run_traffic(4 * kSecond);
    rig.world().run_for(20 * kSecond);
    EXPECT_EQ(findings_in(rig), kInjections) << blocks;
  }
}

// All its packets come from the second tagger, which dies after the last deed.
size_t deeds_before_a_death(NetworkRig& rig, Nanos lives_on) {
  rig.run_traffic(5 * kSecond);
  rig.steer(kTagger, {1});
  constexpr std::array<NetworkRig::Deed, 3> kDeeds{{{.kind = Kind::kDrop, .stage = kFirewall, .inside = true},
                                                    {Kind::kModify, kIds},
                                                    {Kind::kDrop, kExit}}};
  constexpr size_t kCount = 30;
  for (size_t deed = 0; deed < kCount; ++deed) {
    rig.tamper(kDeeds[deed % kDeeds.size()]);
    rig.run_traffic(100 * kMillisecond);
  }
  rig.run_traffic(lives_on);
  rig.tap(kTagger, 1).power_off();
  rig.steer(kTagger, {0});
  return kCount;
}

TEST(ADeadTagger, N8003_KeepsNoFindingOnceItIsTakenAway) {
  for (const bool has_verifier : {true, false}) {
    for (const Nanos lives_on : {0, 300, 700}) {
      for (const Nanos listed_for : {0, 400, 1500, 4000}) {
        SCOPED_TRACE(
            fmt::format("verifier {} lives on {} listed for {}", has_verifier, lives_on, listed_for));
        NetworkRig rig(1, {{"tagger", 2}, {"fw"}, {"ids"}, {"exit"}}, 50);
        const size_t deeds = deeds_before_a_death(rig, lives_on * kMillisecond);
        if (!has_verifier) rig.verifier().kill();
        rig.run_traffic(listed_for * kMillisecond);
        rig.list(kTagger, {0});
        if (!has_verifier) rig.verifier().start();
        rig.run_traffic(15 * kSecond);
        EXPECT_EQ(findings_in(rig), deeds);
        EXPECT_EQ(records_of(rig, Reason::kSettingsChanged), 1);
        EXPECT_THAT(rig.finish().wrongs, IsEmpty());
      }
    }
  }
}

TEST(ADeadTagger, N8003_KeepsNoFindingWhileItIsListed) {
  for (const bool moves : {false, true}) {
    for (const Nanos lives_on : {0, 300, 700}) {
      SCOPED_TRACE(fmt::format("moves {} lives on {}", moves, lives_on));
      NetworkRig rig(1, {{"tagger", 2}, {"fw"}, {"ids"}, {"exit"}}, 50);
      const size_t deeds = deeds_before_a_death(rig, lives_on * kMillisecond);
      if (moves) rig.verifier().restart();
      rig.run_traffic(15 * kSecond);
      EXPECT_EQ(findings_in(rig), deeds);
      rig.tap(kTagger, 1).start();
      rig.run_traffic(5 * kSecond);
      EXPECT_THAT(rig.finish().wrongs, IsEmpty());
    }
  }
}

// Of eight taggers and eight exits, two of each carry the traffic. One of the others joins or leaves, again
// and again.
struct Churn {
  uint64_t seed = 1;
  Nanos every = 0;
  Nanos time = 0;
  Nanos outage = 0;  // Of the verifier, after each 10 s.
  bool has_deeds = true;

  // Returns the worst lag.
  Nanos play(NetworkRig& rig) const {
    Random random(seed);
    std::map<int, std::set<int>> listed;
    for (const int stage : {kTagger, kExit}) {
      listed[stage] = {0, 1, 2, 3, 4, 5, 6, 7};
      rig.steer(stage, {0, 1});
    }
    rig.run_traffic(5 * kSecond);
    Nanos worst = 0;
    for (Nanos now = 0; now < time; now += every) {
      const int stage = random.chance(0.5) ? kTagger : kExit;
      const int instance = 2 + static_cast<int>(random.below(6));
      if (listed[stage].erase(instance) == 0) listed[stage].insert(instance);
      rig.list(stage, {listed[stage].begin(), listed[stage].end()},
               static_cast<Nanos>(random.below(50)) * kMillisecond);
      if (has_deeds) rig.tamper({random.chance(0.5) ? Kind::kDrop : Kind::kModify, kIds});
      rig.run_traffic(every);
      const bool is_away = now % (10 * kSecond + outage) >= 10 * kSecond;
      if (is_away == rig.verifier().up()) is_away ? rig.verifier().kill() : rig.verifier().start();
      if (outage == 0) worst = std::max(worst, rig.lag());
    }
    if (!rig.verifier().up()) rig.verifier().start();
    return worst;
  }
};

NetworkRig many_guests(uint64_t seed) {
  return {
      seed, {{.name = "tagger", .instances = 8, .ways = Stage::kTogether}, {"fw"}, {"ids"}, {"exit", 8}}, 50};
}

Nanos worst_lag(Nanos every) {
  NetworkRig rig = many_guests(1);
  const Nanos lag = Churn{.every = every, .time = 60 * kSecond, .has_deeds = false}.play(rig);
  expect_all_told(rig);
  return lag;
}

TEST(InstancesThatKeepChanging, N8005_PutTheChainNoFurtherAndFurtherBehind) {
  for (const Nanos every : {500, 200}) EXPECT_LT(worst_lag(every * kMillisecond), 6 * kSecond) << every;
}

TEST(InstancesThatKeepChanging, Open_N8005_LeaveTheChainCurrent) {
  const Nanos lag = worst_lag(500 * kMillisecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(lag, 2 * kSecond), "");
}

TEST(InstancesThatKeepChanging, N8004_HideNoDeed) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    NetworkRig rig = many_guests(seed);
    Churn{seed, (seed % 4 < 2 ? 200 : 500) * kMillisecond, 60 * kSecond, seed % 2 == 0 ? 12 * kSecond : 0}
        .play(rig);
    expect_all_told(rig);
    EXPECT_EQ(records_of(rig, Reason::kTaggerRestarted), 0);
  }
}

}  // namespace
}  // namespace cw::lab::joins_test
