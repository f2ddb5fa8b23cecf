// What is said of a time whose log is lost, even if no other log shows a packet in it.
#include "lab/check/findings.h"
#include "tests/verify/verdicts/expect.h"
#include "tests/verify/verdicts/played_chain.h"

namespace cw::lab::lost_logs_test {
namespace {

using Datagram = PlayedChain::Datagram;

constexpr uint32_t kMarked = 777'777;

// The parameter is how many milliseconds after the deed a tap restarts.
class LostLog : public testing::TestWithParam<int> {
 protected:
  void restart_soon(size_t place, bool with_verifier) {
    done_at_ = chain.tap(0).steady_wall();
    if (with_verifier) chain.verifier->kill();
    chain.world.after(GetParam() * kMillisecond, [=, this] {
      chain.tap(place).restart();
      if (with_verifier) chain.verifier->start();
    });
  }

  bool is_told_or_has_a_record() {
    return !chain.findings().empty() ||
           std::ranges::any_of(chain.saved().verdicts, [&](const Verdict& verdict) {
             return is_unknown(verdict) && verdict.first_time <= done_at_ && done_at_ <= verdict.last_time;
           });
  }

  void inject_and_drop_around_the_ids(bool with_verifier) {
    chain.play = [=, this](size_t hop, const Datagram&) {
      if (hop == 4) restart_soon(2, with_verifier);
      return hop == 4;
    };
    chain.deliver(2, PlayedChain::packet(kMarked));
  }

  PlayedChain chain;

 private:
  Nanos done_at_ = 0;
};

TEST_P(LostLog, OfTheOnlyWitnessOfAnInjectionLeavesARecord) {
  inject_and_drop_around_the_ids(false);
  EXPECT_TRUE(is_told_or_has_a_record());
}

TEST_P(LostLog, OfThatWitnessLeavesARecordUnderANewOwnerToo) {
  inject_and_drop_around_the_ids(true);
  EXPECT_TRUE(is_told_or_has_a_record());
}

TEST_P(LostLog, OfTheTaggerLeavesARecordOfWhatTheFirstLinkAltered) {
  chain.play = [&](size_t hop, const Datagram& datagram) {
    if (hop != 0 || PlayedChain::serial(datagram) != 1000) return false;
    chain.deliver(0, PlayedChain::packet(kMarked));
    restart_soon(0, false);
    return true;
  };
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 2 * kMillisecond, 8 * kSecond);
  EXPECT_TRUE(is_told_or_has_a_record());
}

TEST_P(LostLog, OfTheTaggerHasNoPacketCountedTwiceByANewOwner) {
  chain.world.after(6 * kSecond + GetParam() * kMillisecond, [&] {
    chain.verifier->kill();
    chain.world.after(4 * kSecond, [&] { chain.tap(0).restart(); });
    chain.world.after(5 * kSecond, [&] { chain.verifier->start(); });
  });
  chain.send([](uint32_t nth) { return PlayedChain::packet(nth); }, 2 * kMillisecond, 18 * kSecond);
  EXPECT_THAT(chain.findings(), testing::IsEmpty());
  uint64_t counted = 0;
  for (const Verdict& verdict : chain.saved().verdicts) counted += verdict.packets;
  EXPECT_LE(counted, 9000);
  EXPECT_GE(counted, 8000);  // The record stands for the rest, which are of under 2 s.
}

INSTANTIATE_TEST_SUITE_P(, LostLog, testing::Values(0, 100, 200, 300, 400, 500, 700, 1000, 1500, 2500));

// The ledger goes by its length, to tell a restart from an outage.
class RecordOnAnIdleChain : public testing::Test {
 protected:
  RecordOnAnIdleChain() {
    rig.send(kCall, 1);
    rig.run_traffic(100 * kSecond);
  }

  Nanos length() {
    rig.finish();
    const auto record = std::ranges::find_if(rig.verdicts(), &Verdict::open_ended);
    return record == rig.verdicts().end() ? 0 : record->last_time - record->first_time;
  }

  Rig rig{{.rate = 0}};
};

TEST_F(RecordOnAnIdleChain, LastsAsLongAsTheTaggerWasDown) {
  rig.tap(0).kill();
  rig.run_traffic(40 * kSecond);
  rig.tap(0).start();
  EXPECT_THAT(length(), testing::AllOf(testing::Ge(40 * kSecond), testing::Le(42 * kSecond)));
}

TEST_F(RecordOnAnIdleChain, IsNotNeededAfterANewKey) {
  rig.change_key(100 * kMillisecond);
  EXPECT_EQ(length(), 0);
}

// The verifier is down for 8 s, in which every tap restarts and the tagger's wall clock steps. The ledger was
// down too, so it cannot say how old the mark is.
Verdict record_after_a_power_cut(Nanos step, Nanos& cut_at, Nanos verifiers_step = 0) {
  Rig rig({.rate = 200});
  rig.run_traffic(12 * kSecond);
  cut_at = rig.tap(0).wall();
  rig.verifier().kill();
  rig.run_traffic(8 * kSecond);
  for (auto& [id, chain] : rig.ledger().chains) chain.marked_at = chain.checkpointed_at = std::nullopt;
  rig.tap(0).step_wall(step);
  rig.verifier().step_wall(verifiers_step);
  for (size_t place = 0; place <= 4; ++place) rig.tap(place).restart();
  rig.verifier().start();
  rig.run_traffic(5 * kSecond);
  const auto record = std::ranges::find_if(rig.verdicts(), &Verdict::open_ended);
  return record == rig.verdicts().end() ? Verdict() : *record;
}

TEST(RecordAfterAPowerCut, N851_SaysThatItsDatesAreUnknownIfEveryClockWentBack) {
  for (const Nanos back : {0 * kSecond, 12 * kSecond, 30 * kSecond, 3600 * kSecond}) {
    Nanos cut_at = 0;
    const Verdict record = record_after_a_power_cut(-back, cut_at, -back);
    ASSERT_TRUE(record.open_ended);
    EXPECT_EQ(record.dates_unknown, back > 0) << back;
  }
}

TEST(RecordAfterAPowerCut, CoversTheLostTimeByBothClocksAndLittleMore) {
  for (const Nanos back : {0 * kSecond, 5 * kSecond, 30 * kSecond}) {
    Nanos cut_at = 0;
    const Verdict record = record_after_a_power_cut(-back, cut_at);
    EXPECT_LE(record.first_time, cut_at - back) << back;
    EXPECT_GE(record.last_time, cut_at + 8 * kSecond) << back;
    EXPECT_LE(record.last_time - record.first_time, back + 11 * kSecond) << back;
  }
}

}  // namespace
}  // namespace cw::lab::lost_logs_test
