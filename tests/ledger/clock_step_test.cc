#include "ledger/clock_watch.h"
#include "ledger/incidents.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

TEST(ClockSteps, TheLatestTamperingIsNotInTheFutureOnceTheClockIsBack) {
  Ledger ledger;
  Verdict stepped = tampered(2, 0, Kind::kModify);
  stepped.first_time += 30 * 86'400 * kSecond;
  stepped.last_time += 30 * 86'400 * kSecond;
  ledger.append({stepped});
  const Verdict last = tampered(4, 1, Kind::kModify);
  ledger.append({last});
  const Nanos latest = latest_incidents(ledger.machine().chain(kChain).head()).tampering();
  EXPECT_EQ(latest, last.last_time);

  pb::IncidentQuery query;
  query.add_chains(kChain);
  query.set_limit(10);
  query.mutable_filter()->set_since(stepped.first_time);
  for (const bool newest : {false, true}) {
    query.set_newest(newest);
    EXPECT_EQ(read_incidents(ledger.machine(), query, 0)->incidents_size(), 1);
  }
}

TEST(ClockSteps, AReplicaThatRestartsKeepsTheSameSetBacks) {
  Ledger steady{Layout()};
  Ledger restarted{Layout()};
  for (uint64_t block = 0; block < 400; ++block) {
    Verdict verdict = clean(2, block);
    if (block % 11 == 10) verdict.first_time = verdict.last_time = kStart - 3600 * kSecond;
    pb::LedgerCommand look;
    look.set_format(kFormat);
    look.mutable_tick()->set_elapsed(kSecond);
    look.mutable_tick()->set_wall(clean(2, block).last_time);
    if (block == 0) (*look.mutable_tick()->mutable_clocks())[kChain] = {};
    for (Ledger* ledger : {&steady, &restarted}) {
      ledger->append({verdict});
      if (block % 5 == 0) ledger->apply(look);
    }
    restarted.machine().reload();
    ASSERT_EQ(restarted.machine().chain(kChain).head().dating().SerializeAsString(),
              steady.machine().chain(kChain).head().dating().SerializeAsString());
  }
  const auto& set_backs = steady.machine().chain(kChain).head().dating().set_backs();
  EXPECT_EQ(set_backs.size(), 16);
  EXPECT_EQ(set_backs[0].first_sequence(), 10);
}

// The clock is right, is wrong by `error` from hour 10 to hour 12, and is right again.
std::vector<int> doubtful_half_hours(Nanos error) {
  constexpr Nanos kHour = 3600 * kSecond;
  pb::ChainHead head;
  for (int hour = 0; hour < 24; ++hour) {
    const Nanos wall = kStart + hour * kHour;
    if (auto news = clock_news(head, wall + (hour >= 10 && hour < 12 ? error : 0), wall))
      *head.mutable_clock() = *news;
  }
  std::vector<int> hours;
  for (int hour = -48; hour < 48; ++hour) {
    if (is_stepped_over(head.clock(), kStart + hour * kHour + kHour / 2)) hours.push_back(hour);
  }
  return hours;
}

TEST(ClockSteps, OnlyTimesAtWhichTheClockWasWrongAreInDoubt) {
  EXPECT_THAT(doubtful_half_hours(30 * 86'400 * kSecond), testing::ElementsAre(10, 11));
  EXPECT_THAT(doubtful_half_hours(kSecond - kStart), testing::ElementsAre(10, 11));
  EXPECT_THAT(doubtful_half_hours(2 * kSecond), testing::IsEmpty());
}

TEST(ClockSteps, APastMomentIsPlacedAcrossMoreStepsThanAreKept) {
  pb::ChainHead head;
  for (int step = 0; step <= 40; ++step) {
    const Nanos wall = kStart + step * 100 * kSecond;
    *head.mutable_clock() = *clock_news(head, wall + step * 600 * kSecond, wall);
  }
  EXPECT_EQ(head.clock().steps_size(), 16);
  for (int step = 0; step <= 40; ++step) {
    const Nanos wall = kStart + (step * 100 + 50) * kSecond;
    const Nanos least = shown_at(head.clock(), wall + head.clock().skew()).first;
    EXPECT_LE(least, wall + step * 600 * kSecond);
    EXPECT_TRUE(step < 25 || least == wall + step * 600 * kSecond) << step;
  }
}

TEST(ClockSteps, TheHeadFollowsTheDateOfBootAndARebootIsNoStep) {
  pb::ChainHead head;
  const Nanos booted = kStart - 900 * kSecond;
  *head.mutable_clock() = *clock_news(head, kStart, kStart, 0, booted);
  EXPECT_TRUE(has_run_on(head.clock(), booted + kMillisecond));
  EXPECT_FALSE(has_run_on(head.clock(), booted - 20 * kSecond));
  EXPECT_FALSE(clock_news(head, kStart, kStart, 0, booted + kMillisecond));
  const auto rebooted = clock_news(head, kStart, kStart, 0, kStart);
  ASSERT_TRUE(rebooted);
  EXPECT_EQ(rebooted->booted(), kStart);
  EXPECT_EQ(rebooted->stepped_size(), 0);
}

TEST(ClockSteps, AStepDuringAnElectionIsToldFromTheNewLeadersOwnError) {
  pb::ChainHead head;
  *head.mutable_clock() = *clock_news(head, kStart, kStart);
  const Nanos shift = -20 * kSecond;
  const auto steady = clock_news(head, kStart, kStart + shift, shift);
  ASSERT_TRUE(steady);
  EXPECT_EQ(steady->skew(), -shift);
  EXPECT_EQ(steady->stepped_size(), 0);
  const auto stepped = clock_news(head, kStart + shift, kStart + shift, shift);
  ASSERT_TRUE(stepped);
  EXPECT_EQ(stepped->stepped_size(), 1);
}

}  // namespace
}  // namespace cw::ledger::test
