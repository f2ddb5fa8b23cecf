#include "tests/tap/log_helpers.h"

namespace cw::tap {
namespace {

using ::testing::ElementsAre;

Evidence ask(const Log& log, uint64_t run, uint32_t sums = 0) {
  return log.answer({log.key(), log.id(), run, sums});
}

TEST(Log, ClosesARunWhenItIsFullOrOld) {
  Logs logs(Role::kExit, 1);
  Log& log = logs.begin({1}, 1, 0);
  for (uint32_t i = 0; i <= kMaxRunPackets; ++i) log.add(sighting(i, kSecond), {});
  log.add(sighting(1, kSecond + kMaxRunTime + kMicrosecond), {});
  log.close();
  ASSERT_EQ(log.open_run(), 3);
  EXPECT_EQ(log.read(0).count, kMaxRunPackets);
  EXPECT_EQ(log.read(1).count, 1);
  EXPECT_EQ(log.read(2).count, 1);
}

TEST(Log, KeepsEveryFieldOfEachFamily) {
  const Connection four{
      .src = {1, 2, 3, 4}, .dest = {5, 6, 7, 8}, .src_port = 9, .dest_port = 53, .proto = 17, .family = 4};
  Connection six{.src_port = 65535, .proto = 6, .family = 6};
  six.src.fill(0xab);
  six.dest.fill(0xcd);
  const std::vector<Detail> packets{{{kDigestMask, 1000, 0xffffffff, Health::kDead}, six},
                                    {sighting(2, 2000), four},
                                    {sighting(3, 2000, Health::kWeak), {}},
                                    {sighting(4, 9000), six}};
  Logs logs(Role::kWitness, 1);
  Log& log = logs.begin({1}, 1, 0);
  for (const Detail& packet : packets) log.add(packet.sighting, packet.connection);
  log.close();
  EXPECT_EQ(ask(log, 0).details, packets);
  EXPECT_EQ(log.detail_bytes(), 4 * 32 + 2 * 36);
}

TEST(Log, TimesAreWholeMicrosecondsAndNeverFall) {
  Logs logs(Role::kExit, 1);
  Log& log = logs.begin({1}, 1, 0);
  log.add(sighting(1, 5999), {});
  log.add(sighting(2, 3000), {});
  log.close();
  EXPECT_THAT(log.read(0).sightings, ElementsAre(sighting(1, 5000), sighting(2, 5000)));
}

TEST(Log, AReceiptHasSumsAndTimesRoundedOutward) {
  Logs logs(Role::kWitness, 1);
  Log& log = logs.begin({1}, 1, 0);
  log.add(sighting(kDigestMask, 1900 * kMicrosecond), {});
  log.add(sighting(6, 2100 * kMicrosecond, Health::kDead), {});
  log.close();
  const tap::Run expected{.count = 2,
                          .first = kMillisecond,
                          .last = 3 * kMillisecond,
                          .sum = 5,
                          .envelopes = witness_term(sighting(6, 0, Health::kDead))};
  EXPECT_EQ(log.read(0), expected);
}

TEST(Log, ATaggersSumsComeOnlyOnRequest) {
  Logs logs(Role::kTagger, 1);
  Log& log = logs.begin({1}, 1, 0);
  const std::vector<Detail> packets{{sighting(5, 1000)}, {sighting(6, 2000)}};
  const tap::Run run{.count = 2, .first = 1000, .last = 2000, .manifest = {.marker = 77}};
  const tap::Run empty{.first = 3000, .last = 3000, .manifest = {.round = Round{.first_number = 4}}};
  PackedPackets packed;
  for (const Detail& packet : packets) packed.add(packet.sighting, packet.connection);
  log.append(run, packed);
  log.append(empty, {});
  EXPECT_EQ(log.read(0), run);
  EXPECT_EQ(log.read(1), empty);
  EXPECT_THAT(ask(log, 0, 2).sums, ElementsAre(11, 0));
  EXPECT_TRUE(ask(log, 0, 3).sums.empty());
}

TEST(Log, RestoresARunWithoutItsDetails) {
  Logs recorded(Role::kWitness, 1);
  Log& source = recorded.begin({1}, 1, 0);
  source.add({.digest = 5, .time = kSecond + kMicrosecond, .tag = 3, .envelope = 64}, {});
  source.close();
  const tap::Run run = source.read(0);
  ASSERT_NE(run.envelopes, 0);

  Logs played(Role::kWitness, 1);
  Log& log = played.begin({1}, 1, 0);
  log.restore(run, {}, 5);
  EXPECT_EQ(log.read(0), run);
}

TEST(Log, ReleaseFreesRunsAndMovesSince) {
  Logs logs(Role::kExit, 1);
  Log& log = logs.begin({1}, 1, 0);
  const Nanos end = fill(log, 2, kSecond);
  fill(log, 1, end);
  const LogStart start = log.start_at(2);
  EXPECT_EQ(start.since, end - kMicrosecond);
  log.release(2);
  EXPECT_EQ(log.start_at(2), start);
  EXPECT_TRUE(ask(log, 1).details.empty());
  log.release(1000);
  EXPECT_EQ(logs.bytes(), 0);
  EXPECT_EQ(log.open_run(), 3);
}

TEST(Logs, AFloodEvictsOnlyItsOwnChain) {
  constexpr size_t kBudget = 1 << 20;
  Logs logs(Role::kExit, 1, kBudget);
  Log& quiet = logs.begin({1}, 1, 0);
  Log& flooded = logs.begin({2}, 1, 0);
  fill(flooded, 500, fill(quiet, 5, 0));
  EXPECT_LE(logs.bytes(), kBudget);
  EXPECT_EQ(quiet.oldest_run(), 0);
  EXPECT_GT(flooded.oldest_run(), 400);
}

TEST(Logs, H906_AFloodOnManyChainsEvictsOnlyItsOwnTenant) {
  Logs logs(Role::kExit, 1, 1 << 20);
  logs.set_tenant(1, "quiet");
  Log& quiet = logs.begin({1}, 1, 0);
  fill(quiet, 5, 0);
  for (ChainId chain = 2; chain < 100; ++chain) {
    logs.set_tenant(chain, "flooder");
    fill(logs.begin({chain}, 1, 0), 4, 0);
  }
  EXPECT_GT(logs.evictions(), 200);
  EXPECT_EQ(quiet.oldest_run(), 0);
}

TEST(Logs, SummariesOutliveDetailsButAreBoundedToo) {
  constexpr size_t kBudget = 1 << 20;
  Logs logs(Role::kWitness, 1, kBudget);
  Log& log = logs.begin({1}, 1, 0);
  const Nanos time = fill(log, 500, 0);
  EXPECT_TRUE(ask(log, 0).details.empty());
  EXPECT_EQ(ask(log, 0, 500).sums.size(), 500);
  EXPECT_EQ(ask(log, 499).details.size(), kMaxRunPackets);
  fill(log, 3000, time);
  EXPECT_GT(log.oldest_run(), 0);
  EXPECT_LE(logs.bytes(), kBudget);
}

}  // namespace
}  // namespace cw::tap
