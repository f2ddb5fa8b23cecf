// A chain whose verifier cannot keep up is counted, and then judged in full again.
#include <gtest/gtest-spi.h>

#include "base/verdict_text.h"
#include "lab/rig/network_rig.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::coarse_test {
namespace {

using Datagram = PlayedChain::Datagram;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

verify::VerifierService& service_of(sim::Process& verifier) {
  return verifier.program<SimVerifier>()->service;
}

void give_up(sim::Process& verifier) {
  if (verifier.up()) verifier.after(0, [&] { service_of(verifier).give_up_backlog(1); });
}

// By kind and place, with sequels.
PlayedChain::Counts told_in(const std::vector<Verdict>& verdicts) {
  PlayedChain::Counts told;
  for (const Verdict& verdict : verdicts) {
    for (const Finding& found : verdict.findings)
      told[std::string(name_of(found.kind)) + " " + found.where] += found.packets + found.sequels;
  }
  return told;
}

class Coarse : public testing::Test {
 protected:
  void send(Nanos time, Nanos apart = 500 * kMicrosecond) {
    chain_.send([this](uint32_t) { return PlayedChain::packet(sent_++); }, apart, time);
  }

  // Drops the next packet that enters the hop.
  void drop(size_t hop) {
    chain_.play = [hop, done = false](size_t at, const Datagram&) mutable {
      return at == hop && !std::exchange(done, true);
    };
  }

  void begin_counting() {
    send(6 * kSecond);
    give_up(*chain_.verifier);
    send(kSecond);
    ASSERT_TRUE(is_coarse());
  }

  bool is_coarse() { return service_of(*chain_.verifier).stats().chains_coarse > 0; }

  PlayedChain chain_;
  uint32_t sent_ = 0;
};

TEST_F(Coarse, TellsADropAtEachHopThatMayNotDropAndVouchesForNothing) {
  begin_counting();
  const Nanos from = chain_.tap(0).wall();
  for (size_t hop = 0; hop <= PlayedChain::kLastLink; ++hop) {
    drop(hop);
    send(200 * kMillisecond);
  }
  const Nanos until = chain_.tap(0).wall();
  send(12 * kSecond);
  EXPECT_FALSE(is_coarse());
  EXPECT_LT(chain_.lag(), 2 * kSecond);
  EXPECT_THAT(chain_.findings(),
              ElementsAre(Pair("drop dpi", 1), Pair("drop dpi>exit", 1), Pair("drop firewall>ids", 1),
                          Pair("drop ids", 1), Pair("drop ids>dpi", 1), Pair("drop tagger>firewall", 1)));
  int records = 0;
  for (const Verdict& verdict : chain_.saved().verdicts) {
    if (verdict.last_time < from || verdict.first_time > until) continue;
    EXPECT_TRUE(verdict.outcome != Outcome::kClean && !verdict.intact) << format_line("", verdict, false);
    records += verdict.open_ended && verdict.first_time <= from && verdict.last_time >= until ? 1 : 0;
  }
  EXPECT_GE(records, 1);
  EXPECT_EQ(chain_.block_of(20000, until + 11 * kSecond).outcome, Outcome::kClean);
}

TEST_F(Coarse, H907_TellsTheDropsOfAChainThatABurstLeavesBehindForGood) {
  send(6 * kSecond);
  chain_.verifier->set_disk_time(25 * kSecond);  // A side thread's step takes so long.
  send(100 * kMillisecond, 5 * kMicrosecond);
  for (int nth = 0; nth < 15; ++nth) {
    send(kSecond);
    drop(2);
  }
  chain_.verifier->set_disk_time(kMillisecond);
  send(20 * kSecond);
  EXPECT_EQ(service_of(*chain_.verifier).stats().backlogs_skipped, 1);
  EXPECT_LT(chain_.lag(), 2 * kSecond);
  EXPECT_THAT(chain_.findings(), ElementsAre(Pair("drop firewall>ids", 15)));
}

TEST_F(Coarse, CountsAChangedPacketOnce) {
  begin_counting();
  send(2200 * kMillisecond);
  chain_.play = [this, changed = sent_ + 10](size_t hop, Datagram datagram) {
    if (hop != 2 || PlayedChain::serial(datagram) != changed) return false;
    alter_frame(datagram);
    chain_.deliver(hop, datagram);
    return true;
  };
  send(12 * kSecond);
  EXPECT_THAT(chain_.findings(),
              ElementsAre(Pair("drop firewall>ids", 1), Pair("sequel inject firewall>ids", 1)));
}

// One drop in each 50 ms, through both seams, and through a crash at each second of the spell.
class Seams : public Coarse, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, Seams, testing::Range(0, 10));

TEST_P(Seams, TellNoDropTwice) {
  constexpr uint32_t kDrops = 400;
  for (uint32_t nth = 0; nth < kDrops; ++nth) {
    if (nth == 120U + GetParam()) give_up(*chain_.verifier);
    if (GetParam() > 0 && nth == 120U + 20 * GetParam()) chain_.verifier->restart();
    drop(2 * (nth % 4));
    send(50 * kMillisecond);
  }
  send(6 * kSecond);
  chain_.findings();
  uint64_t told = 0;
  for (const auto& [what, packets] : told_in(chain_.saved().verdicts)) {
    EXPECT_THAT(what, testing::StartsWith("drop "));
    EXPECT_LE(packets, kDrops / 4) << what;
    told += packets;
  }
  RecordProperty("told", static_cast<int>(told));
  EXPECT_GE(told, kDrops - 60) << "See N4150 for the rest";
}

TEST_F(Coarse, DoesNotTellABlackHoleTwice) {
  send(6 * kSecond);
  const uint32_t before = sent_;
  chain_.play = [](size_t hop, const Datagram&) { return hop == 2; };
  send(5 * kSecond);
  give_up(*chain_.verifier);
  send(14 * kSecond);
  const uint64_t told = chain_.findings()["drop firewall>ids"];
  EXPECT_LE(told, sent_ - before);
  EXPECT_GT(told, (sent_ - before) * 3 / 4);
}

// The chain is given up again and again, among crashes, pauses, new keys and its taps' own losses.
class CoarseHistories : public testing::TestWithParam<int> {
 protected:
  static void disturb(sim::World& world, sim::Process& verifier, sim::Process& tap,
                      const std::function<void(Nanos)>& run, const std::function<void()>& change) {
    give_up(verifier);
    run(world.dice().between(0, 9 * kSecond));
    const uint64_t fault = world.dice().below(8);
    sim::Process& victim = fault % 2 == 0 ? tap : verifier;
    if (fault == 4) change();
    if (fault < 4) fault < 2 ? victim.kill() : victim.pause();
    run(world.dice().between(0, 2 * kSecond));
    if (fault < 4) fault < 2 ? victim.start() : victim.resume();
    run(world.dice().between(kSecond, 8 * kSecond));
  }
};
INSTANTIATE_TEST_SUITE_P(, CoarseHistories, testing::Range(1, 25));

TEST_P(CoarseHistories, AccuseNoHopOfMoreThanItDropped) {
  const int seed = GetParam();
  const double mishaps = seed % 3 == 0 ? 1e-4 : 0;
  Rig rig({.seed = static_cast<uint64_t>(seed),
           .rate = 20.0 * (1 << seed % 7),
           .tamper = {.attacks = {Attack::kDrop}, .packets = seed % 4 == 0 ? 0.002 : 0},
           .repeats = 0.02,
           .repeat_patterns = seed % 2 * 0.01,
           .passive = seed % 5 < 2,
           .mishaps = {.failed_sends = mishaps, .unlogged = mishaps}});
  rig.run_traffic(5 * kSecond);
  for (int spell = 0; spell < 4; ++spell) {
    disturb(
        rig.world(), rig.verifier(), rig.tap(rig.world().dice().below(5)),
        [&](Nanos time) { rig.run_traffic(time); }, [&] { rig.change_key(100 * kMillisecond); });
  }
  rig.world().run_for(15 * kSecond);
  EXPECT_THAT(rig.finish().kinds_of_wrong,
              testing::Not(testing::Contains(testing::AnyOf(Audit::kFalseClean, Audit::kSkipped))));
  EXPECT_LT(rig.lag(), 2 * kSecond);
  PlayedChain::Counts done;
  for (const History::Act& act : rig.history().acts) ++done[std::string(name_of(act.kind)) + " " + act.where];
  for (const auto& [what, packets] : told_in(rig.verdicts())) EXPECT_LE(packets, done[what]) << what;
}

std::vector<NetworkRig::Stage> stages_for(int seed) {
  using Stage = NetworkRig::Stage;
  const auto has = [seed](int divisor) { return seed % divisor == 0; };
  return {{.name = "tagger", .instances = has(4) ? 2 : 1, .ways = has(5) ? Stage::kTogether : Stage::kOne},
          {.name = "fw", .instances = has(2) ? 2 : 1, .routed = has(3), .blocks = 0.01},
          {.name = "ids",
           .select = has(3) ? std::vector<std::string>{"udp"} : std::vector<std::string>{},
           .mirror = has(7)},
          {.name = "dpi", .proxies = seed % 6 == 1 ? "tcp" : ""},
          {.name = "exit", .instances = has(4) ? 2 : 1}};
}

TEST_P(CoarseHistories, AccuseNoHonestNetwork) {
  NetworkRig rig(GetParam(), stages_for(GetParam()), 30 << GetParam() % 5);
  rig.run_traffic(5 * kSecond);
  for (int spell = 0; spell < 4; ++spell) {
    if (spell == 2) rig.steer(1, {0});
    disturb(
        rig.world(), rig.verifier(), rig.tap(static_cast<int>(rig.world().dice().below(5)), 0),
        [&](Nanos time) { rig.run_traffic(time); }, [&] { rig.change_key(); });
  }
  rig.world().run_for(15 * kSecond);
  rig.finish();
  EXPECT_THAT(told_in(rig.verdicts()), IsEmpty());
  EXPECT_LT(rig.lag(), 2 * kSecond);
}

// The count goes on while each stage's drops are made, one at a time.
PlayedChain::Counts drops_told(NetworkRig& rig) {
  rig.run_traffic(6 * kSecond);
  give_up(rig.verifier());
  rig.run_traffic(kSecond);
  for (int stage = 1; stage <= 3; ++stage) {
    rig.tamper({Kind::kDrop, stage});
    rig.run_traffic(300 * kMillisecond);
  }
  rig.run_traffic(15 * kSecond);
  return told_in(rig.verdicts());
}

TEST(CoarseNetwork, TellsDropsBesideAStandbyAndASelector) {
  NetworkRig rig(
      1, {{"tagger"}, {.name = "fw", .instances = 2}, {.name = "ids", .select = {"udp"}}, {"exit"}}, 5000);
  rig.steer(1, {0});
  EXPECT_EQ(drops_told(rig).size(), 3);
}

TEST(CoarseNetwork, Open_N4150_TellsDropsBetweenBusyInstances) {
  NetworkRig rig(1, {{"tagger"}, {.name = "fw", .instances = 2}, {"ids"}, {"exit"}}, 5000);
  const PlayedChain::Counts told = drops_told(rig);
  EXPECT_THAT(told, testing::Contains(Pair("drop ids>exit", 1)));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(told.size(), 3), "");
}

TEST(Swamping, NeedsBothManyPacketsAndLostGround) {
  for (const auto& [rate, pace, swamped] :
       {std::tuple{1'000'000, 0.2, true}, {1'000'000, 1.1, false}, {100'000, 0.2, false}}) {
    verify::Swamping swamping;
    swamping.note_read(7, 20 * kSecond, 5 * rate);
    bool said = false;
    for (Nanos now = 0; now < 3 * kSecond; now += 400 * kMillisecond)
      said |= swamping.look(now, static_cast<Nanos>(static_cast<double>(now) * pace), true);
    EXPECT_EQ(said, swamped) << rate << " " << pace;
  }
}

}  // namespace
}  // namespace cw::lab::coarse_test
