#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::unlogged_spells_test {
namespace {

using LapseKind = tap::Lapse::Kind;
using testing::IsEmpty;

constexpr size_t kIds = 2;  // As a tap's place.

// It ends now.
void add_lapse(PlayedChain& chain, size_t place, LapseKind kind, Nanos length, uint64_t packets = 0) {
  sim::Process& tap = chain.tap(place);
  tap.program<SimTap>()->tap().add_lapse({kind, tap::Side::kIn, tap.now() - length, tap.now(), packets, 1});
}

void send_for(PlayedChain& chain, Nanos time, uint32_t first = 0) {
  chain.send([=](uint32_t nth) { return PlayedChain::packet(first + nth); }, kMillisecond, time);
}

std::vector<Verdict> strays_of(PlayedChain& chain) {
  std::vector<Verdict> strays;
  std::ranges::copy_if(chain.saved().verdicts, std::back_inserter(strays),
                       [](const Verdict& verdict) { return verdict.flow == kStrayFlow; });
  return strays;
}

TEST(UnloggedSpells, WhatAnyOneTapDidNotLogGetsOneRecord) {
  for (const auto& [place, name] :
       {std::pair{size_t{0}, "tagger"}, {kIds, "ids"}, {PlayedChain::kExit, "exit"}}) {
    for (const bool replaced : {false, true}) {
      PlayedChain chain;
      send_for(chain, kSecond);
      const Nanos from = chain.tap(0).steady_wall();
      chain.world.run_for(kSecond);
      add_lapse(chain, place, LapseKind::kUnlogged, kSecond, 1000);
      if (replaced) chain.world.after(2500 * kMillisecond, [&] { chain.verifier->restart(); });
      send_for(chain, 4 * kSecond, 1000);
      EXPECT_THAT(chain.findings(), IsEmpty());

      const std::vector<Verdict> strays = strays_of(chain);
      ASSERT_EQ(strays.size(), 1) << name << replaced;
      EXPECT_EQ(strays[0].reason, Reason::kTapOverflow);
      EXPECT_EQ(strays[0].where, name);
      EXPECT_LE(strays[0].first_time, from + kMillisecond);
      EXPECT_GE(strays[0].last_time, from + kSecond - kMillisecond);
    }
  }
}

TEST(UnloggedSpells, AnIdleChainThatIsNotWatchedGetsRecordsInTimeAndEachOnce) {
  constexpr Nanos kStep = 100 * kMillisecond;
  PlayedChain chain;
  const Nanos from = chain.tap(0).steady_wall();
  chain.every(kStep, 60 * kSecond, [&] { add_lapse(chain, kIds, LapseKind::kUnwatched, kStep); });
  chain.world.run_for(3 * kSecond);
  EXPECT_THAT(strays_of(chain), testing::Not(IsEmpty()));
  for (int owner = 0; owner < 2; ++owner) {
    chain.world.run_for(20 * kSecond);
    EXPECT_LT(chain.lag(), 2 * kSecond);
    chain.verifier->restart();
  }
  chain.world.run_for(30 * kSecond);

  Nanos until = from;
  for (const Verdict& stray : strays_of(chain)) {
    EXPECT_EQ(stray.reason, Reason::kTapBlind);
    EXPECT_LE(stray.first_time, until + 20 * kMillisecond);
    EXPECT_GT(stray.last_time, until);
    until = stray.last_time;
  }
  EXPECT_THAT(strays_of(chain), testing::SizeIs(testing::Le(122)));
  EXPECT_NEAR(until, from + 60 * kSecond, 20 * kMillisecond);
}

bool is_recorded(PlayedChain& chain, const std::string& tap, Nanos time) {
  return std::ranges::any_of(chain.saved().verdicts, [&](const Verdict& verdict) {
    return (verdict.flow == kStrayFlow || verdict.open_ended) && verdict.where == tap &&
           verdict.first_time <= time && time < verdict.last_time + kMicrosecond;
  });
}

// A slow answer makes a tap's clock seem behind, and a slow request ahead.
TEST(UnloggedSpells, N1601_ARecordHoldsItsLapseHoweverTheClockWasMeasured) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    PlayedChain chain(seed);
    Random random(seed);
    std::array<Nanos, 2> delays{};
    chain.world.network().filter = [&](const sim::Packet& message) { return delays.at(message.is_reply); };
    std::vector<Nanos> edges;
    for (uint32_t spell = 0; spell < 10; ++spell) {
      delays = {};
      delays.at(spell % 2) = 30 * kMillisecond;
      chain.verifier->restart();
      send_for(chain, kSecond, 10'000 * spell);
      const Nanos from = edges.emplace_back(chain.tap(0).wall());
      chain.world.run_for(100 * kMillisecond);
      edges.push_back(chain.tap(0).wall());
      add_lapse(chain, 0, LapseKind::kUnlogged, edges.back() - from);
      chain.world.after(static_cast<Nanos>(random.below(300 * kMillisecond)), [&] { delays = {}; });
      send_for(chain, 2 * kSecond, 10'000 * spell + 1000);
    }
    for (const Nanos edge : edges) EXPECT_TRUE(is_recorded(chain, "tagger", edge)) << seed;
  }
}

TEST(UnloggedSpells, N1601_ALapseThatTheMarkHasPassedOutlivesItsTapAndItsOwner) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    PlayedChain chain(seed);
    uint32_t serial = 0;
    const auto send = [&](Nanos time) {
      chain.send([&](uint32_t) { return ++serial, PlayedChain::packet(serial, serial); }, kMillisecond / 2,
                 time);
    };
    send(kSecond);
    const Nanos then = chain.tap(0).wall();
    add_lapse(chain, 0, LapseKind::kUnlogged, 0);
    while (verify::decode_mark(chain.saved().saved.mark)->last_time <= then) send(kMillisecond);
    chain.verifier->restart();
    chain.tap(0).restart();
    send(kSecond);
    chain.findings();
    EXPECT_TRUE(is_recorded(chain, "tagger", then)) << seed;
  }
}

TEST(UnloggedSpells, NoBlockIsCleanWhileAPointIsNotWatched) {
  for (const LapseKind kind : {LapseKind::kUnwatched, LapseKind::kDoubt}) {
    PlayedChain chain;
    const Nanos start = chain.tap(0).steady_wall();
    chain.world.after(5 * kSecond, [&] { add_lapse(chain, PlayedChain::kExit, kind, 20 * kMillisecond); });
    send_for(chain, 10 * kSecond);
    EXPECT_THAT(chain.findings(), IsEmpty());
    const Verdict then = chain.block_of(20000, start + 4990 * kMillisecond);
    EXPECT_EQ(then.reason, Reason::kTapBlind);
    EXPECT_FALSE(then.intact);
    EXPECT_EQ(chain.block_of(20000, start + 7500 * kMillisecond).outcome, Outcome::kClean);
  }
}

TEST(UnloggedSpells, ADoubtExcusesNoDrop) {
  PlayedChain chain;
  chain.play = [&](size_t hop, const PlayedChain::Datagram& datagram) {
    if (hop != PlayedChain::kLastLink || PlayedChain::serial(datagram) != 1000) return false;
    add_lapse(chain, PlayedChain::kExit, LapseKind::kDoubt, 0);
    return true;
  };
  send_for(chain, 3 * kSecond);
  EXPECT_EQ(chain.findings(), (PlayedChain::Counts{{"drop dpi>exit", 1}}));
}

}  // namespace
}  // namespace cw::lab::unlogged_spells_test
