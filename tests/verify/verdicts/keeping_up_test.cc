#include <gtest/gtest-spi.h>

#include "base/verdict_text.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::keeping_up_test {
namespace {

constexpr Nanos kLook = 20 * kMillisecond;
constexpr Nanos kBehind = 2 * kSecond;

// Runs traffic, and holds each new verdict against the time up to which the list had been called complete.
class Reader {
 public:
  explicit Reader(Rig& rig) : rig_(rig) {}

  void run_traffic(Nanos time) {
    for (; time > 0; time -= kLook) {
      rig_.run_traffic(std::min(time, kLook));
      look();
    }
  }

  void look() {
    for (; shown_ < rig_.verdicts().size(); ++shown_) {
      const Verdict& verdict = rig_.verdicts()[shown_];
      if (verdict.open_ended) continue;
      EXPECT_GE(verdict.last_time, complete_ - kMillisecond) << format_line("", verdict, false);
    }
    if (rig_.verifier().up()) complete_ = std::max(complete_, rig_.ledger().now() - rig_.lag());
  }

 private:
  Rig& rig_;
  size_t shown_ = 0;
  Nanos complete_ = kLongAgo;
};

class Completeness : public testing::TestWithParam<std::tuple<double, int>> {};

// A replay has doubts that the first pass had not, and so makes strays of packets that had a block.
TEST_P(Completeness, NothingIsDatedBeforeATimeThatWasCalledComplete) {
  const auto [rate, seed] = GetParam();
  Rig rig({.seed = static_cast<uint64_t>(seed), .rate = rate, .tamper = {.packets = 0.002, .strays = 3}});
  Reader reader(rig);
  for (int crash = 0; crash < 16; ++crash) {
    reader.run_traffic(rig.world().dice().between(kLook, 4 * kSecond));
    sim::Process& victim = crash % 2 == 0 ? rig.tap(rig.world().dice().below(5)) : rig.verifier();
    victim.kill();
    reader.run_traffic(rig.world().dice().between(0, kSecond));
    victim.start();
  }
  reader.run_traffic(5 * kSecond);
  EXPECT_GT(rig.verdicts().size(), 20);
}

INSTANTIATE_TEST_SUITE_P(, Completeness,
                         testing::Combine(testing::Values(5, 50, 200), testing::Range(1, 31)));

// Answers that are slow on their way back make the taps' times seem later than they were.
TEST(Freshness, N1951_AllowsForTheClocksThatPlacedTheOldestBlock) {
  PlayedChain chain;
  chain.world.network().filter = [](const sim::Packet& packet) {
    return packet.is_reply ? 60 * kMillisecond : 0;
  };
  chain.world.run_for(60 * kSecond);
  chain.ledger().down = true;
  const Nanos left_by = chain.verifier->now() + kMillisecond;
  chain.send(PlayedChain::packet(1));
  chain.world.run_for(4 * kSecond);
  chain.world.network().filter = {};
  chain.world.run_for(40 * kSecond);
  EXPECT_GE(chain.lag(), chain.verifier->now() - left_by);
}

void expect_no_name_twice(const std::vector<Verdict>& verdicts) {
  std::set<std::tuple<LogId, uint64_t, uint64_t>> names;
  for (const Verdict& verdict : verdicts)
    EXPECT_TRUE(names.emplace(verdict.log, verdict.flow, verdict.block).second)
        << format_line("", verdict, false);
}

bool has_record_over(const std::vector<Verdict>& verdicts, Nanos from, Nanos until) {
  return std::ranges::any_of(verdicts, [&](const Verdict& verdict) {
    return verdict.open_ended && verdict.outcome == Outcome::kUnverifiable && verdict.first_time <= from &&
           verdict.last_time >= until;
  });
}

// The verifier reads a flood's 160,000 packets at once, and so takes them to the side thread. The simulator
// gives each step there the time of a disk's write.
class Flood : public testing::Test {
 protected:
  void flood(Nanos step_time) {
    reader_.run_traffic(500 * kMillisecond);
    rig_.verifier().set_disk_time(step_time);
    rig_.verifier().pause();
    reader_.run_traffic(4 * kSecond);
    rig_.verifier().resume();
  }

  void trickle(Nanos time) {
    for (; time > 0; time -= kLook) {
      rig_.send(kCall, serial_++);
      rig_.world().run_for(kLook);
      reader_.look();
    }
  }

  Rig rig_{{.rate = 40'000, .tamper = {.packets = 0.0002}}};
  Reader reader_{rig_};
  uint32_t serial_ = 0;
};

TEST_F(Flood, ThatIsNeverWorkedOffGetsARecordAndIsLeftBehind) {
  const Nanos began = rig_.ledger().now();
  flood(100 * kSecond);
  trickle(12 * kSecond);
  EXPECT_GT(rig_.lag(), 15 * kSecond);
  trickle(8 * kSecond);
  EXPECT_LT(rig_.lag(), kBehind);
  EXPECT_EQ(rig_.verifier_stats().backlogs_skipped, 1);
  EXPECT_TRUE(has_record_over(rig_.verdicts(), began + kSecond, began + 15 * kSecond));
  trickle(140 * kSecond);  // The step that was given up ends.
  EXPECT_THAT(rig_.finish().wrong, testing::IsEmpty());
  expect_no_name_twice(rig_.verdicts());
}

TEST(Backlog, ThatOutgrowsItsTenantsMemoryGetsARecord) {
  Rig rig({.rate = 40'000, .tamper = {.attacks = {Attack::kDrop}, .packets = 0.3}});
  rig.run_traffic(500 * kMillisecond);
  rig.verifier().program<SimVerifier>()->service.limit_memory(32 << 20);
  rig.run_traffic(3 * kSecond);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
  EXPECT_GE(rig.verifier_stats().backlogs_skipped, 1);
  EXPECT_TRUE(std::ranges::any_of(rig.verdicts(), &Verdict::open_ended));
  EXPECT_LT(rig.lag(), kBehind);
  expect_no_name_twice(rig.verdicts());
}

// Its batches are decided far faster than they are saved.
TEST(Backlog, OfManyVerdictsIsSavedWithoutAnotherReplay) {
  Rig rig({.rate = 40'000, .flows = pb::FLOWS_CONNECTION});
  rig.run_traffic(kSecond);
  rig.verifier().pause();
  rig.run_traffic(14 * kSecond);
  rig.verifier().resume();
  const uint64_t replays = rig.verifier_stats().replays;
  rig.ledger().down = true;
  rig.world().run_for(1500 * kMillisecond);
  rig.ledger().down = false;
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
  EXPECT_GT(rig.verdicts().size(), 200'000);
  EXPECT_EQ(rig.verifier_stats().replays, replays);
}

TEST_F(Flood, ThatNoOwnerHasTimeToWorkOffGetsARecordToo) {
  const Nanos began = rig_.ledger().now();
  flood(100 * kSecond);
  for (int owner = 0; owner < 6; ++owner) {
    trickle(5 * kSecond);
    rig_.verifier().restart();
  }
  trickle(2 * kSecond);
  EXPECT_LT(rig_.lag(), kBehind);
  EXPECT_TRUE(has_record_over(rig_.verdicts(), began + kSecond, began + 15 * kSecond));
  EXPECT_THAT(rig_.finish().wrong, testing::IsEmpty());
}

TEST_F(Flood, IsJudgedInFullOnASlowSideThread) {
  flood(200 * kMillisecond);
  reader_.run_traffic(kSecond);
  trickle(12 * kSecond);
  EXPECT_LT(rig_.lag(), kBehind);
  expect_all_caught(rig_.finish());
}

// Its 4 s take over 15 s to decide, so the chain falls further behind until it is through them.
TEST_F(Flood, N2964_ThatHasEndedIsWorkedOffThoughMoreSlowlyThanItCame) {
  flood(550 * kMillisecond);
  trickle(14 * kSecond);
  EXPECT_GT(rig_.lag(), 15 * kSecond);
  trickle(10 * kSecond);
  EXPECT_LT(rig_.lag(), kBehind);
  EXPECT_EQ(rig_.verifier_stats().backlogs_skipped, 0);
  expect_all_caught(rig_.finish());
}

TEST_F(Flood, Open_N2964_ThatHasEndedIsWorkedOffOnAStarvedServer) {
  flood(1500 * kMillisecond);
  trickle(24 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rig_.verifier_stats().backlogs_skipped, 0), "");
}

TEST_F(Flood, IsJudgedInFullThoughTheVerifierDiesInAStep) {
  flood(200 * kMillisecond);
  trickle(1200 * kMillisecond);
  rig_.verifier().kill();
  rig_.verifier().start();
  trickle(12 * kSecond);
  EXPECT_LT(rig_.lag(), kBehind);
  expect_all_caught(rig_.finish());
}

TEST(Backlog, OfALongOutageIsNotGivenUp) {
  Rig rig({.rate = 200, .tamper = {.packets = 0.002}});
  rig.run_traffic(3 * kSecond);
  rig.world().network().isolate(rig.tap(2).address());
  rig.run_traffic(40 * kSecond);
  rig.world().network().heal();
  rig.ledger().down = true;
  rig.run_traffic(40 * kSecond);
  rig.ledger().down = false;
  expect_all_caught(rig.finish());
  EXPECT_EQ(rig.verifier_stats().backlogs_skipped, 0);
}

TEST(CatchUp, GoesOnOnlyWhileTheChainGains) {
  for (const auto& [pace, hopeless] : {std::pair{0.0, true}, {0.9, true}, {1.0, true}, {1.1, false}}) {
    verify::CatchUp catch_up;
    bool gave_up = false;
    for (Nanos now = 0; now < 15 * kSecond; now += 400 * kMillisecond)
      gave_up |= catch_up.hopeless(now, static_cast<Nanos>(now * pace) - 60 * kSecond, true);
    EXPECT_EQ(gave_up, hopeless) << pace;
  }
}

// It works through a burst of 4 s at a quarter of that pace, while more packets come.
TEST(CatchUp, GoesOnAfterABurstOnlyIfFewerPacketsWaitAndAllAreRead) {
  for (const auto& [later_rate, unread, hopeless] :
       {std::tuple{10, 0, false}, {100, 0, true}, {10, 5, true}}) {
    verify::CatchUp catch_up;
    for (Nanos time = 0; time < 4 * kSecond; time += 100 * kMillisecond) catch_up.note_read(time, 100);
    bool gave_up = false;
    for (Nanos now = 20 * kSecond; now < 31 * kSecond; now += kSecond) {
      const Nanos worked = (now - 20 * kSecond) / 4;
      catch_up.note_read(now, later_rate);
      catch_up.note_worked(worked);
      gave_up |= catch_up.hopeless(now, worked, true, now - unread * kSecond);
    }
    EXPECT_EQ(gave_up, hopeless) << later_rate << " " << unread;
  }
}

class UnreadableState : public testing::TestWithParam<std::tuple<std::string SavedChain::*, int>> {};

TEST_P(UnreadableState, CostsOneGapAndNoName) {
  const auto [part, seed] = GetParam();
  Rig rig({.seed = static_cast<uint64_t>(seed), .rate = 500, .tamper = {.packets = 0.002, .strays = 1}});
  Reader reader(rig);
  Nanos skipped_at = 0;
  for (int damage = 0; damage < 3; ++damage) {
    reader.run_traffic(4 * kSecond);
    rig.verifier().kill();
    const Nanos killed_at = rig.ledger().now();
    (rig.ledger().chains.begin()->second.saved.*part).resize(3);
    reader.run_traffic(2 * kSecond);
    // The second owner falls at any point of the repair.
    rig.verifier().start();
    reader.run_traffic(rig.world().dice().between(0, kSecond));
    rig.verifier().kill();
    rig.verifier().start();
    skipped_at = rig.ledger().now();
    reader.run_traffic(6 * kSecond);
    EXPECT_LT(rig.lag(), kBehind);
    EXPECT_TRUE(has_record_over(rig.verdicts(), killed_at, killed_at + 2 * kSecond));
  }
  const size_t repaired = rig.verdicts().size();
  reader.run_traffic(3 * kSecond);
  EXPECT_THAT(std::span(rig.verdicts()).subspan(repaired),
              testing::Contains(testing::Field(&Verdict::outcome, Outcome::kClean)));
  rig.finish();
  History history = rig.history();
  history.blindness.push_back({.to = skipped_at});  // To the verifier, a skip is every tap's blindness.
  EXPECT_THAT(lab::audit(history, rig.ledger().chains.begin()->second).wrong, testing::IsEmpty());
  expect_no_name_twice(rig.verdicts());
}

INSTANTIATE_TEST_SUITE_P(, UnreadableState,
                         testing::Combine(testing::Values(&SavedChain::mark, &SavedChain::checkpoint),
                                          testing::Range(1, 7)));

// A thief saves something for the chain, and an honest verifier then takes it.
class FalseState : public testing::Test {
 protected:
  void take_over_after(const std::function<void(SavedChain&)>& forge) {
    rig.run_traffic(3 * kSecond);
    rig.verifier().kill();
    forge(rig.ledger().chains.begin()->second.saved);
    rig.verifier().start();
    rig.run_traffic(5 * kSecond);
  }
  void take_over_at_block(uint64_t next_block) {
    take_over_after([&](SavedChain& saved) {
      verify::Mark mark = *verify::decode_mark(saved.mark);
      mark.next_block = next_block;
      saved.mark = verify::encode(mark);
    });
  }
  void take_over_with(const std::function<void(recover::Place::Point&)>& forge) {
    take_over_after([&](SavedChain& saved) {
      verify::Checkpoint checkpoint = *verify::decode_checkpoint(saved.checkpoint);
      std::ranges::for_each(checkpoint.place.points, forge);
      saved.checkpoint = verify::encode(checkpoint);
    });
  }
  bool tells_an_injection() {
    rig.inject(kCall, 1, 2);
    return rig.finish().acts[static_cast<size_t>(Kind::kInject)].tampered == 1;
  }
  bool gives_clean_verdicts() {
    const size_t before = rig.verdicts().size();
    rig.run_traffic(3 * kSecond);
    return std::ranges::count(std::span(rig.verdicts()).subspan(before), Outcome::kClean, &Verdict::outcome) >
           0;
  }

  Rig rig{{}};
};

TEST_F(FalseState, AMarkOfALaterFormatDoesNotStopTheChain) {
  take_over_after([](SavedChain& saved) { saved.mark[0] = 99; });
  EXPECT_TRUE(gives_clean_verdicts());
  expect_no_name_twice(rig.verdicts());
}

TEST_F(FalseState, AFlowStaysInBlockOrderAfterAnUnreadableMark) {
  take_over_after([](SavedChain& saved) { saved.mark.resize(3); });
  std::vector<uint64_t> blocks;
  for (const Verdict& verdict : rig.verdicts()) {
    if (verdict.flow == kPoolFlow) blocks.push_back(verdict.block);
  }
  EXPECT_TRUE(std::ranges::is_sorted(blocks));
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

TEST_F(FalseState, ACheckpointOfALaterFormatDoesNotStopTheChain) {
  take_over_after([](SavedChain& saved) { saved.checkpoint[0] = 99; });
  EXPECT_TRUE(gives_clean_verdicts());
  expect_no_name_twice(rig.verdicts());
}

TEST_F(FalseState, AMarkThatClosesTheListDoesNotStopTheChain) {
  take_over_at_block(verify::Mark::kAllBlocks);
  EXPECT_TRUE(gives_clean_verdicts());
}

TEST_F(FalseState, AMarkThatIsAheadOfTheTaggerEndsWithItsLog) {
  take_over_at_block(1'000'000'000);
  rig.tap(0).restart();
  rig.run_traffic(4 * kSecond);
  EXPECT_TRUE(gives_clean_verdicts());
}

TEST_F(FalseState, AMarkThatIsAheadOfTheTaggerDoesNotSilenceTheChain) {
  take_over_at_block(1'000'000'000);
  EXPECT_TRUE(gives_clean_verdicts());
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

TEST_F(FalseState, ACheckpointThatCallsLaterRunsToldHidesNoInjection) {
  take_over_with([](recover::Place::Point& cursor) { cursor.next_run += 1'000'000; });
  EXPECT_TRUE(tells_an_injection());
}

TEST_F(FalseState, ACheckpointFromHoursAheadHidesNoInjection) {
  take_over_with([](recover::Place::Point& cursor) { cursor.now += 10'000'000 * kSecond; });
  EXPECT_TRUE(tells_an_injection());
}

class TapRestart : public testing::TestWithParam<std::tuple<double, int>> {};

TEST_P(TapRestart, ReadersAreSoonCurrentAgain) {
  const auto [rate, place] = GetParam();
  Rig rig({.rate = rate});
  rig.run_traffic(5 * kSecond);
  rig.tap(place).kill();
  rig.run_traffic(2600 * kMillisecond);
  rig.tap(place).start();
  Nanos behind_for = 0;
  for (Nanos time = kLook; time < 6 * kSecond; time += kLook) {
    rig.run_traffic(kLook);
    if (rig.lag() > kBehind) behind_for = time;
  }
  EXPECT_LT(behind_for, kSecond);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, TapRestart, testing::Combine(testing::Values(2, 200, 2000), testing::Range(0, 5)));

}  // namespace
}  // namespace cw::lab::keeping_up_test
