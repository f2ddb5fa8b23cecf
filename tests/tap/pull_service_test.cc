#include "tests/tap/log_helpers.h"

namespace cw::tap {
namespace {

using ::testing::ElementsAre;

class PullServiceTest : public ::testing::Test {
 protected:
  Logs logs{Role::kExit, 1, 1 << 20};
  PullService service{logs, 30'000 / 13};
  Puller puller{service};
  Log& log = logs.begin({1}, 3, -5);
};

TEST_F(PullServiceTest, FirstNewsStartsTheLogAndAPullClosesTheRun) {
  log.add(sighting(9, 1000), {});
  const PullAnswer answer = puller.subscribe({{1}}, 2000);
  ASSERT_EQ(answer.news.size(), 1);
  EXPECT_EQ(answer.news[0].start, (LogStart{log.id(), 3, 0, -5}));
  EXPECT_THAT(answer.news[0].runs.at(0).sightings, ElementsAre(sighting(9, 1000)));
  EXPECT_FALSE(answer.news[0].through);
  EXPECT_EQ(answer.through, 2000);
}

// The log has one run, and is then followed by one of version 4, which has one too.
class RetiredLogTest : public PullServiceTest {
 protected:
  RetiredLogTest() {
    puller.subscribe({{1}});
    log.add(sighting(9, 1000), {});
    logs.retire({1}, 0, 2000);
    next = &logs.begin({1}, 4, 2000);
    next->set_seamless();
    next->add(sighting(8, 3000), {});
  }

  LogId old_id = log.id();
  Log* next = nullptr;
};

TEST_F(RetiredLogTest, IsReadToItsEndBeforeTheNextBegins) {
  const PullAnswer last = puller.pull(4000);
  EXPECT_THAT(last.news.at(0).runs.at(0).sightings, ElementsAre(sighting(9, 1000)));
  EXPECT_EQ(last.news[0].through, 0);
  EXPECT_TRUE(last.more);
  const PullAnswer first = puller.pull(5000);
  EXPECT_EQ(first.news.at(0).start, (LogStart{next->id(), 4, 0, 2000, 0, true, {}, 0, true}));
  EXPECT_THAT(first.news[0].runs.at(0).sightings, ElementsAre(sighting(8, 3000)));
}

TEST_F(RetiredLogTest, IsFoundByItsVersionAndOtherwisePassedOver) {
  Puller named(service, 2);
  EXPECT_EQ(named.pull(4000, {.subscribe = {{.key = {1}, .settings_version = 3}}}).news.at(0).start->log,
            old_id);
  Puller latest(service, 3);
  EXPECT_EQ(latest.subscribe({{1}}, 4000).news.at(0).start, (LogStart{next->id(), 4, 0, 2000}));
}

TEST_F(RetiredLogTest, AnswersQuestionsUntilARunOfTheNextIsReleased) {
  const Pull ask{.questions = {{{1}, old_id, 0}}};
  puller.pull(4000, {.release = {{{1}, next->id(), 0}}});
  EXPECT_EQ(puller.pull(5000, ask).evidence.at(0).details.size(), 1);
  puller.pull(6000, {.release = {{{1}, next->id(), 1}}});
  EXPECT_TRUE(puller.pull(7000, ask).evidence.at(0).details.empty());
  EXPECT_EQ(logs.bytes(), 0);
}

TEST_F(RetiredLogTest, LeavesAGapIfItsTimeIsUpUnread) {
  logs.expire(2000 + Logs::kRetiredLife);
  EXPECT_EQ(puller.pull(4000).news.at(0).start, (LogStart{next->id(), 4, 0, 2000}));
}

TEST_F(PullServiceTest, IdleChainsBringNoNews) {
  std::vector<LogKey> keys;
  for (ChainId id = 2; id < 10'000; ++id) keys.push_back(logs.begin({id}, 1, 0).key());
  EXPECT_EQ(puller.subscribe(keys).news.size(), keys.size());
  EXPECT_TRUE(puller.pull(kSecond).news.empty());
  EXPECT_LT(puller.last_size, 32);
}

TEST_F(PullServiceTest, APullOfSomeChainsLeavesTheOthersRunsOpen) {
  Log& other = logs.begin({2}, 1, 0);
  puller.subscribe({{1}, {2}});
  log.add(sighting(9, 1000), {});
  other.add(sighting(8, 1000), {});
  const PullAnswer some = puller.pull(2000, {.only = {2, 5}});
  ASSERT_EQ(some.news.size(), 1);
  EXPECT_EQ(some.news[0].key.chain, 2);

  log.add(sighting(7, 3000), {});
  const PullAnswer all = puller.pull(4000);
  ASSERT_EQ(all.news.size(), 1);
  EXPECT_EQ(all.news[0].runs.at(0).count, 2);
}

TEST_F(PullServiceTest, ANewSessionResumesWhereItAsks) {
  fill(log, 3, 0);
  const PullAnswer answer = puller.pull(kSecond, {.subscribe = {{{1}, log.id(), 2}}});
  EXPECT_EQ(answer.news.at(0).start->run, 2);
  EXPECT_EQ(answer.news[0].runs.size(), 1);
}

TEST_F(PullServiceTest, AnotherLogsPositionStartsFromTheOldestRun) {
  fill(log, 3, 0);
  EXPECT_EQ(puller.pull(kSecond, {.subscribe = {{{1}, log.id() + 1, 2}}}).news.at(0).start->run, 0);
}

TEST_F(PullServiceTest, ASubscriptionWaitsForItsChainAndHearsOfItsEnd) {
  EXPECT_TRUE(puller.subscribe({{7}}).news.empty());
  const LogId first = logs.begin({7}, 1, 10).id();
  EXPECT_EQ(puller.pull(1000).news.at(0).start->log, first);
  const LogId second = logs.begin({7}, 2, 1500).id();
  EXPECT_EQ(puller.pull(2000).news.at(0).start, (LogStart{second, 2, 0, 1500}));
  logs.end({7});
  EXPECT_EQ(puller.pull(3000).news.at(0).start, (LogStart{.since = 3000}));
  EXPECT_TRUE(puller.pull(4000).news.empty());
}

TEST_F(PullServiceTest, AnOverrunIsAnnounced) {
  puller.subscribe({{1}});
  fill(log, 200, kMicrosecond);
  const News news = puller.pull(kSecond).news.at(0);
  ASSERT_TRUE(news.start);
  EXPECT_GT(news.start->run, 0);
  EXPECT_EQ(news.start->since, news.runs.at(0).first - kMicrosecond);
}

TEST_F(PullServiceTest, AFullAnswerHoldsBackOnlyTheFloodedChain) {
  Log& quiet = logs.begin({2}, 1, 0);
  fill(quiet, 1, fill(log, 20, 0));
  PullAnswer answer = puller.subscribe({{1}, {2}}, kSecond);
  EXPECT_TRUE(answer.more);
  EXPECT_EQ(answer.news.at(0).through, answer.news[0].runs.back().last);
  EXPECT_EQ(answer.news.at(1).runs.size(), 1);
  EXPECT_FALSE(answer.news[1].through);
  size_t runs = answer.news[0].runs.size();
  while (answer.more) runs += (answer = puller.pull(kSecond)).news.at(0).runs.size();
  EXPECT_EQ(runs, 20);
  EXPECT_FALSE(answer.news[0].through);
}

// The flood overruns its cursor in the middle of an answer, and the quiet log grows after it was read.
TEST_F(PullServiceTest, WhatIsLoggedWhileItAnswersIsNotLost) {
  Log& flooded = logs.begin({2}, 1, 0);
  const Nanos through = fill(flooded, 3, 0);
  int calls = 0;
  const PullAnswer first = *service.pull({.subscribe = {{{1}}, {{2}}}}, through, through, [&] {
    if (++calls != 5) return;  // After the two subscriptions, and the first turn of each log.
    log.add(sighting(9, kSecond), {});
    fill(flooded, 200, kSecond);
  });
  EXPECT_TRUE(first.more);
  EXPECT_EQ(first.news.at(1).through, first.news[1].runs.back().last);
  const PullAnswer second = *service.pull({.sequence = 1}, 2 * kSecond, 2 * kSecond);
  EXPECT_THAT(second.news.at(0).runs.at(0).sightings, ElementsAre(sighting(9, kSecond)));
  EXPECT_GT(second.news.at(1).start->run, 3);
}

TEST_F(PullServiceTest, TwoSessionsEachGetEveryRunAndLapseOnce) {
  Puller other(service, 2);
  puller.subscribe({{1}});
  log.add(sighting(1, 1000), {});
  logs.lapses().add({.packets = 3});
  const PullAnswer first = puller.pull(2000);
  const PullAnswer second = other.subscribe({{1}}, 2000);
  EXPECT_EQ(first.news.at(0).runs, second.news.at(0).runs);
  EXPECT_EQ(first.lapses.size(), 1);
  EXPECT_EQ(second.lapses, first.lapses);
  EXPECT_TRUE(puller.pull(3000).lapses.empty());
}

TEST_F(PullServiceTest, ALapseOfOneChainIsToldOnlyToItsSubscribers) {
  logs.lapses().add({.packets = 3, .chain = 1});
  EXPECT_TRUE(puller.subscribe({{2}}).lapses.empty());
  EXPECT_EQ(puller.subscribe({{1}}).lapses.size(), 1);
  EXPECT_TRUE(puller.subscribe({{1}}).lapses.empty());
}

TEST_F(PullServiceTest, QuestionsAloneCloseNoRun) {
  fill(log, 1, 0);
  puller.subscribe({{1}}, kSecond);
  log.add(sighting(1, 2 * kSecond), {});
  const PullAnswer answer =
      puller.pull(3 * kSecond, {.questions_only = true, .questions = {{{1}, log.id(), 0}, {{9}, 1, 0}}});
  EXPECT_EQ(answer.evidence.at(0).details.size(), kMaxRunPackets);
  EXPECT_TRUE(answer.evidence.at(1).details.empty());
  EXPECT_EQ(log.open_count(), 1);
  EXPECT_EQ(puller.pull(4 * kSecond).news.at(0).runs.size(), 1);
}

TEST_F(PullServiceTest, ReleaseNeedsTheRightLog) {
  fill(log, 2, 0);
  puller.pull(kSecond, {.release = {{{1}, log.id() + 1, 2}}});
  EXPECT_EQ(log.oldest_run(), 0);
  puller.pull(kSecond, {.release = {{{1}, log.id(), 1}}});
  EXPECT_EQ(log.oldest_run(), 1);
}

TEST_F(PullServiceTest, UnsubscribingStopsTheNews) {
  puller.subscribe({{1}});
  log.add(sighting(1, 1000), {});
  EXPECT_TRUE(puller.pull(kSecond, {.unsubscribe = {{1}}}).news.empty());
}

TEST_F(PullServiceTest, RefusesPullsOutOfTurnStaleOrTooLarge) {
  puller.subscribe({{1}});
  EXPECT_EQ(service.pull({.session = 1, .sequence = 0}, 0, 0).error().code, Code::kConflict);
  EXPECT_EQ(service.pull({.session = 1, .sequence = 2}, 0, 0).error().code, Code::kConflict);
  EXPECT_EQ(
      service.pull({.session = 2, .questions = std::vector<Question>(kMaxQuestions + 1)}, 0, 0).error().code,
      Code::kLimit);
  EXPECT_EQ(service.pull({.session = 1, .sequence = 1}, 2 * kSessionLife, 0).error().code, Code::kConflict);
  EXPECT_EQ(service.sessions(), 0);
  log.add(sighting(1, 1000), {});  // No cursor is left to tell.
}

TEST_F(PullServiceTest, SessionsAreBounded) {
  for (uint64_t id = 0; id < kMaxSessions + 10; ++id)
    ASSERT_TRUE(service.pull({.session = id}, Nanos(id), 0));
  EXPECT_EQ(service.sessions(), kMaxSessions);
}

}  // namespace
}  // namespace cw::tap
