#include <gtest/gtest-spi.h>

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

// The sequence numbers of the verdicts from so many seconds before `now`, and how many incidents.
std::pair<std::vector<uint64_t>, int> read_back(Ledger& ledger, Nanos now, int since, int until) {
  const auto fill = [&](auto& query) {
    query.set_limit(1000);
    query.mutable_filter()->set_since(kStart + now - since * kSecond);
    query.mutable_filter()->set_until(kStart + now - until * kSecond);
    query.mutable_filter()->mutable_durations()->set_since(-since * kSecond);
    query.mutable_filter()->mutable_durations()->set_until(-until * kSecond);
  };
  pb::VerdictQuery verdicts;
  verdicts.set_chain(kChain);
  fill(verdicts);
  pb::IncidentQuery incidents;
  incidents.add_chains(kChain);
  fill(incidents);
  const auto slice = read_verdicts(ledger.machine(), verdicts, now);
  return {{slice->sequences().begin(), slice->sequences().end()},
          read_incidents(ledger.machine(), incidents, now)->incidents_size()};
}

auto are(auto... sequences) {
  return testing::Pair(testing::ElementsAre(sequences...), sizeof...(sequences));
}

TEST(TimeIndex, AListThatAnEarlierReleaseBeganIsSearchedWhole) {
  Ledger ledger;
  for (uint64_t block = 0; block < 200; block += 10) {
    const auto now = static_cast<Nanos>(block + 1) * kSecond;
    if (block >= 100) ledger.set_time(now, kStart + now);
    ledger.append({own_incident(2, block)});
  }
  constexpr Nanos kNow = 200 * kSecond;
  EXPECT_THAT(read_back(ledger, kNow, 175, 155), are(3, 4));
  EXPECT_THAT(read_back(ledger, kNow, 115, 85), are(9, 10, 11));
  EXPECT_THAT(read_back(ledger, kNow, 35, 15), are(17, 18));
}

TEST(TimeIndex, IsTheSameOnAReplicaThatRestartsAndExpiresWithItsVerdicts) {
  Ledger steady{Layout()};
  Ledger restarted{Layout()};
  const auto index_of = [](Ledger& ledger) {
    auto rows = rows_of(ledger.store());
    std::erase_if(rows, [](const auto& row) { return !row.first.starts_with(RowKey(Table::kTimes)); });
    return std::pair(rows, ledger.machine().chain(kChain).head().times().SerializeAsString());
  };
  for (uint64_t block = 0; block < 400; ++block) {
    for (Ledger* ledger : {&steady, &restarted}) {
      ledger->set_time(static_cast<Nanos>(block) * 700 * kMillisecond, kStart);
      ledger->append({clean(2, block)});
    }
    restarted.machine().reload();
    ASSERT_EQ(index_of(restarted), index_of(steady));
  }
  EXPECT_THAT(index_of(steady).first, testing::SizeIs(8));
  for (int i = 0; i < 5; ++i) steady.tick(kLongestTick, kSecond);
  EXPECT_THAT(index_of(steady), testing::Pair(testing::IsEmpty(), ""));
}

TEST(LedgersClock, CountsAnOutageOnlyIfTheSameMachineLeadsAgainAndItsWallClockAgrees) {
  Ledger ledger;
  const auto elect = [&](int steady, int wall, uint64_t boot) {
    ledger.machine().set_leading(true);
    ledger.machine().keep_time(steady * kSecond, kStart + wall * kSecond, boot);
    return ledger.machine().clock_at(steady * kSecond) / kSecond;
  };
  elect(0, 0, 1);
  ledger.set_time(10 * kSecond, kStart + 10 * kSecond);
  ledger.tick(0, 0);
  EXPECT_EQ(elect(70, 70, 1), 70);
  EXPECT_EQ(elect(70, 70, 2), 10);
  EXPECT_EQ(elect(70, 3600, 1), 70);
  EXPECT_EQ(elect(3600, 70, 1), 70);
}

TEST(Calendar, N1560_AStepBackMayHideAnOutageOfAnyLength) {
  Calendar calendar;
  calendar.note(0, kStart);
  calendar.note(100 * kSecond, kStart - 600 * kSecond);
  EXPECT_EQ(calendar.latest_time(110 * kSecond, 60 * kSecond), 100 * kSecond);
  EXPECT_EQ(calendar.latest_time(110 * kSecond, 5 * kSecond), 105 * kSecond + Calendar::kTolerance);
}

// An outage of 20 s, and a step back of 10 s. So 25 s ago the ledger's clock stood at 100 s.
TEST(Calendar, Open_N1560_AStepForwardMayHideALongerOutage) {
  Calendar calendar;
  calendar.note(0, kStart);
  calendar.note(100 * kSecond, kStart + 10 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(calendar.latest_time(110 * kSecond, 25 * kSecond), 100 * kSecond), "");
}

TEST(Calendar, PlacesEveryDateAfterMoreStepsThanItKeeps) {
  constexpr Nanos kApart = 100 * kSecond;
  const auto offset_at = [](Nanos step) {
    return kStart + step * kSecond - (step == 7 ? 86'400'000 * kSecond : 0);
  };
  Calendar calendar;
  for (Nanos step = 0; step < 3000; ++step) calendar.note(step * kApart, offset_at(step));
  EXPECT_EQ(calendar.saved().stretches_size(), Calendar::kMostStretches);
  for (Nanos step = 0; step < 3000; ++step) {
    const Nanos time = step * kApart + kApart / 2;
    const auto span =
        calendar.times_of(time + offset_at(step), time + offset_at(step)).value_or(Calendar::Span());
    EXPECT_TRUE(span.first <= time && time <= span.last && span.last - span.first < 10 * kSecond) << step;
  }
}

}  // namespace
}  // namespace cw::ledger::test
