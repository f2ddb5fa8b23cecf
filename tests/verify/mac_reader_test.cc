#include "verify/mac_reader.h"

#include <gtest/gtest.h>

#include "tests/timing/link.h"

namespace cw::verify::mac_reader_test {
namespace {

constexpr LogId kLog = 6;
constexpr uint32_t kPackets = 100;
constexpr uint64_t kRounds = 100;

// A slow chain whose four connections take paths of different lengths. Each run ends a round of one block.
class Lessons : public testing::Test {
 protected:
  struct Run {
    tap::Manifest manifest;
    Nanos first = 0;
    Nanos last = 0;
    std::vector<recover::Trace> traces;
  };

  Lessons() {
    chain_.set_key(std::string(32, 'k'));
    chain_.set_mac_bits(24);
    chain_.set_max_delay_us(3000);
    for (uint64_t run = 0; run <= kRounds; ++run) runs_.push_back(make_run(run));
  }

  // It carries the MAC of the round before.
  Run make_run(uint64_t number) {
    const timing::Keys keys(chain_);
    timing::RoundMac mac;
    mac.add(timing::block_mac(keys, kLog, kPoolFlow, number - 1, kPackets, 0));
    const timing::Plan& plan = timing::kSlowPlan;
    const timing::Schedule schedule = timing::schedule_of(mac.finish(keys), plan);
    timing::Gate gate;
    Run run{{.arrivals = timing::Arrivals{.plan = plan}}};
    auto came = static_cast<int64_t>(number + 1) * 2'000'000;
    run.first = came * kMicrosecond;
    for (int64_t cell = plan.cell_start(came); run.traces.size() < kPackets;
         came += 3000 + dice_() % 14'000) {
      const int64_t before = std::exchange(cell, plan.cell_start(came));
      run.manifest.arrivals->cells.push_back({static_cast<uint32_t>((cell - before) >> plan.cell_shift), 1});
      recover::Trace& trace = run.traces.emplace_back();
      trace.tag = 1 + dice_() % 4;
      const int64_t delay =
          500 * int64_t{trace.tag} + std::lround(std::normal_distribution(0.0, 100.0)(dice_));
      trace.exit_time = (gate.pass(schedule, came) + delay) * kMicrosecond;
      run.last = came * kMicrosecond;
    }
    return run;
  }

  std::shared_ptr<Carry> read(MacReader& reader, uint64_t number) {
    const Run& run = runs_[number];
    reader.read(run.manifest, kPackets, run.first, run.last, run.traces);
    reader.add_block(kPoolFlow, number, kPackets, 0);
    return reader.end_round({.first_number = number}, number);
  }

  // When a replay from that round confirms it.
  Nanos replay(uint64_t round, std::string_view lesson) {
    MacReader heir(chain_);
    heir.inherit(lesson);
    heir.begin_log(kLog);
    const std::shared_ptr<Carry> carry = read(heir, round);
    read(heir, round + 1);
    return carry->confirmed_at(kPoolFlow);
  }

  // Visits each round once the next has been read, with when it was confirmed.
  void for_each_round(
      const std::function<void(const MacReader&, uint64_t round, Nanos confirmed_at)>& visit) {
    MacReader owner(chain_);
    owner.begin_log(kLog);
    std::shared_ptr<Carry> carry = read(owner, 0);
    for (uint64_t round = 0; round < kRounds; ++round) {
      const Nanos confirmed_at = std::exchange(carry, read(owner, round + 1))->confirmed_at(kPoolFlow);
      ASSERT_LT(confirmed_at, kForever);
      visit(owner, round, confirmed_at);
    }
  }

  pb::Chain chain_;
  timing::Dice dice_{1};
  std::vector<Run> runs_;
};

TEST_F(Lessons, N4661_AReplayConfirmsARoundWithTheSamePacket) {
  int same = 0;
  int same_with_none = 0;
  for_each_round([&](const MacReader& owner, uint64_t round, Nanos confirmed_at) {
    const std::string lesson = owner.lesson_before(kLog, round);
    EXPECT_LT(lesson.size(), 600);
    same += replay(round, lesson) == confirmed_at ? 1 : 0;
    same_with_none += replay(round, "") == confirmed_at ? 1 : 0;
  });
  RecordProperty("same", same);
  RecordProperty("same_with_none", same_with_none);
  EXPECT_GE(same, 90);
  EXPECT_LT(same_with_none, 50);
}

TEST_F(Lessons, NoRoundIsReadWithWhatItsOwnMacTaught) {
  for_each_round([&](const MacReader& owner, uint64_t round, Nanos /*confirmed_at*/) {
    EXPECT_EQ(replay(round, owner.lesson_before(kLog, UINT64_MAX)), replay(round, ""));
  });
}

TEST_F(Lessons, AnHeirHandsOnOneThatItHasNotUsed) {
  for_each_round([&](const MacReader& owner, uint64_t round, Nanos /*confirmed_at*/) {
    if (round < 3) return;
    MacReader heir(chain_);
    heir.inherit(owner.lesson_before(kLog, round));
    heir.begin_log(kLog);
    for (uint64_t run = round - 3; run < round; ++run) read(heir, run);
    EXPECT_EQ(heir.lesson_before(kLog, round - 1), owner.lesson_before(kLog, round));
  });
}

TEST_F(Lessons, ADamagedOneGivesFiniteDensities) {
  for (int nth = 0; nth < 2000; ++nth) {
    std::string bytes(dice_() % 400, '\0');
    for (char& byte : bytes) byte = static_cast<char>(dice_() % (nth % 2 == 0 ? 256 : 8));
    Reader in(bytes);
    timing::PathModel path = timing::PathModel::read(in);
    const int64_t usual = path.usual_delay().value_or(0);
    for (int64_t left = 0; left < 10'000; left += 1000) {
      const float density = path.likelihood(left, {left + usual + 50, 0, 1});
      ASSERT_TRUE(density > 0 && std::isfinite(density)) << nth;
      path.learn(left, {left + usual + 50, 0, 1});
    }
  }
}

}  // namespace
}  // namespace cw::verify::mac_reader_test
