#include "tap/witness.h"

#include <malloc.h>

#include <map>
#include <random>

#include "lab/traffic/packet_builder.h"
#include "tests/tap/log_helpers.h"

namespace cw::tap {
namespace {

using ::testing::ElementsAre;

constexpr LogKey kInKey{1, 2, Side::kIn};
constexpr LogKey kOutKey{1, 2, Side::kOut};

class WitnessTest : public ::testing::Test {
 protected:
  explicit WitnessTest(bool may_drop = true)
      : witness(logs, {.chain = 1, .version = 1, .leg = 2, .may_drop = may_drop}, 0, known) {
    puller.subscribe({kInKey, kOutKey});
  }

  void enter(Digest digest, Nanos ms) {
    witness.enter({}, {.digest = digest, .tag = static_cast<Tag>(digest)}, ms * kMillisecond);
  }
  void leave(Digest digest, Nanos ms) {
    witness.leave({}, {.digest = digest, .tag = static_cast<Tag>(digest)}, ms * kMillisecond);
  }

  // Gathers what the logs say, and checks that no packet turns up at a time already called complete.
  void pull(Nanos ms) {
    const PullAnswer answer = puller.pull(ms * kMillisecond);
    Nanos through = answer.through;
    for (const News& news : answer.news) {
      if (news.key == kInKey) through = news.through.value_or(through);
      for (const tap::Run& run : news.runs) take(news.key, run);
    }
    in_through = through;
  }

  void take(LogKey key, const tap::Run& run) {
    const Log& log = *logs.find(key);
    for (const Detail& packet : log.answer({key, log.id(), next_run[key]++}).details) {
      (key == kInKey ? entered : left).push_back(packet.sighting.digest);
      EXPECT_TRUE(key == kOutKey || packet.sighting.time > in_through);
    }
    for (const Absent& packet : run.absent) {
      absent.push_back(packet.digest);
      EXPECT_EQ(entered[entered.size() - run.count + packet.index], packet.digest);
    }
  }

  Logs logs{Role::kWitness, 1};
  PullService service{logs};
  Puller puller{service};
  Witness::Knowledge known;
  Witness witness;
  std::map<LogKey, uint64_t> next_run;
  std::vector<Digest> entered, left, absent;
  Nanos in_through = kLongAgo;
};

class PulledWitnessTest : public WitnessTest {
 protected:
  // A packet waits so long for a pull. The function then keeps one packet of many. Returns when the runs
  // after that began.
  std::vector<Nanos> runs_after_pulls(Nanos wait) {
    enter(1, 1000 - wait);
    leave(1, 1000 - wait);
    pull(1000);
    for (Nanos ms = 1005; ms < 1500; ms += 5) {
      enter(ms, ms);
      if (ms != 1030) leave(ms, ms);
    }
    pull(1500);
    EXPECT_THAT(absent, ElementsAre(1030));
    const Log& out = *logs.find(kOutKey);
    std::vector<Nanos> began;
    for (uint64_t run = 1; run < out.open_run(); ++run) began.push_back(out.first_time(run) / kMillisecond);
    return began;
  }
};

TEST_F(PulledWitnessTest, EndsTwoRunsEarlyAfterAKeptPacketIfPullsAreSeldom) {
  EXPECT_THAT(runs_after_pulls(480), ElementsAre(1005, 1100, 1195, 1450));
}

TEST_F(PulledWitnessTest, LeavesThemIfPullsAreFrequent) {
  EXPECT_THAT(runs_after_pulls(240), ElementsAre(1005, 1260));
}

class StrictWitnessTest : public WitnessTest {
 protected:
  StrictWitnessTest() : WitnessTest(false) {}
};

TEST_F(StrictWitnessTest, HoldsNothingAndListsNothing) {
  enter(1, 1);
  enter(2, 2);
  leave(2, 3);
  pull(4);
  EXPECT_THAT(entered, ElementsAre(1, 2));
  EXPECT_EQ(in_through, 4 * kMillisecond);
  pull(5000);
  EXPECT_TRUE(absent.empty());
}

TEST_F(WitnessTest, AnOvertakenPacketIsAbsentAfter20Milliseconds) {
  for (const Digest digest : {1, 2, 3}) enter(digest, digest);
  leave(1, 9);
  leave(3, 10);
  pull(29);
  EXPECT_THAT(entered, ElementsAre(1));
  EXPECT_EQ(in_through, 2 * kMillisecond - kMicrosecond);
  pull(30);
  EXPECT_THAT(entered, ElementsAre(1, 2, 3));
  EXPECT_THAT(absent, ElementsAre(2));
  EXPECT_EQ(in_through, 30 * kMillisecond);
}

TEST_F(WitnessTest, ALastPacketIsAbsentAfter100Milliseconds) {
  enter(1, 10);
  pull(109);
  EXPECT_TRUE(entered.empty());
  pull(110);
  EXPECT_THAT(absent, ElementsAre(1));
}

TEST_F(WitnessTest, APacketLaterThanThePullIsNotForgotten) {
  enter(1, 10);
  pull(5);
  pull(20);
  EXPECT_LT(in_through, 10 * kMillisecond);
}

TEST_F(WitnessTest, AnAbsentPacketThatLeavesIsLoggedLikeAnyOther) {
  enter(1, 10);
  pull(2000);
  leave(1, 3000);
  const PullAnswer answer = puller.pull(4 * kSecond);
  const tap::Run& run = answer.news.at(0).runs.at(0);
  EXPECT_THAT(absent, ElementsAre(1));
  EXPECT_EQ(run, (tap::Run{.count = 1, .first = 3 * kSecond, .last = 3 * kSecond, .sum = 1}));
}

TEST_F(WitnessTest, AMirroredReceiptCostsTwoBytes) {
  enter(100, 10);
  enter(101, 11);
  enter(102, 12);
  leave(100, 12);
  leave(102, 13);
  PullAnswer answer = puller.pull(100 * kMillisecond);
  ASSERT_EQ(answer.news.size(), 2);
  answer.news.pop_back();
  EXPECT_EQ(puller.last_size - encode(answer).size(), 2);
}

TEST_F(WitnessTest, ReceiptsSumTheEnvelopesThatARouterChanges) {
  constexpr Envelope kBefore = 0x14'0000;
  constexpr Envelope kAfter = 0x24'0000;
  witness.enter({}, {.digest = 1, .tag = 5, .envelope = kBefore | 0xb840}, 0);
  witness.enter({}, {.digest = 2, .tag = 6, .envelope = kBefore | 0x0080}, 0);
  witness.leave({}, {.digest = 2, .tag = 6, .envelope = kAfter | 0x007f}, 0);
  const PullAnswer answer = puller.pull(100 * kMillisecond);
  const tap::Run& in = answer.news.at(0).runs.at(0);
  EXPECT_EQ(in.header, kBefore);
  const auto term = [](Digest digest, Tag tag, Envelope envelope) {
    return witness_term(Sighting{.digest = digest, .tag = tag, .envelope = envelope});
  };
  EXPECT_EQ(in.envelopes, (term(1, 5, kBefore | 0xb840) + term(2, 6, kBefore | 0x80)) & kSumMask);
  EXPECT_EQ(in.absent.at(0).envelope, kBefore | 0xb840);
  EXPECT_EQ(answer.news.at(1).runs.at(0).envelopes, term(2, 6, kAfter | 0x7f));
}

TEST_F(StrictWitnessTest, ARunOfSeveralHeadersNamesNoneAndItsDetailsGiveEach) {
  const std::vector<Envelope> envelopes{0x11'0040, 0x22'0040, 0x22'0041, 0x11'0040};
  for (const Envelope envelope : envelopes) witness.enter({}, {.envelope = envelope}, 0);
  EXPECT_EQ(puller.pull(kSecond).news.at(0).runs.at(0).header, std::nullopt);
  const PullAnswer answer = puller.pull(kSecond, {.questions = {{kInKey, logs.find(kInKey)->id(), 0}}});
  for (size_t i = 0; i < envelopes.size(); ++i)
    EXPECT_EQ(answer.evidence.at(0).details.at(i).sighting.envelope, envelopes[i]);
}

TEST_F(WitnessTest, AFunctionThatKeepsEverythingCannotExhaustMemory) {
  for (Digest digest = 0; digest < AbsenceLister::kMaxWaiting + 5; ++digest) enter(digest, 1);
  pull(2);
  EXPECT_EQ(absent.size(), 5);
}

TEST(Witness, KeepsNoCopyOfWhatFollowsTheIpPacketInAFrame) {
  Logs logs{Role::kWitness, 1};
  Witness::Knowledge known;
  Witness witness(logs, {.chain = 1, .version = 1, .allowed = kNat}, 0, known);
  lab::Frame frame = lab::build_frame({lab::make_connection(packet::kUdp, "192.0.2.1", 1, "192.0.2.2", 2)});
  frame.resize(60'000);
  const size_t before = mallinfo2().uordblks;
  for (Digest digest = 0; digest < 2000; ++digest) witness.enter(frame, {.digest = digest}, kSecond);
  EXPECT_LE(mallinfo2().uordblks, before + WitnessTies::kMostBytes);
}

TEST_F(WitnessTest, ASlowFunctionHoldsItsLogBackNoLongerThanAQuickOne) {
  for (Nanos ms = 0; ms < 3000; ++ms) {
    enter(ms + 1, ms);
    if (ms >= 1000) leave(ms - 999, ms);
    if (ms % 100 != 99) continue;
    pull(ms);
    EXPECT_GE(in_through, ms * kMillisecond - AbsenceLister::kLongestWait - kMillisecond);
  }
  EXPECT_EQ(absent, entered);
}

TEST_F(WitnessTest, ListsJustTheBlockedPacketsUnderCopiesAndReordering) {
  std::mt19937_64 random(7);
  std::multimap<Nanos, Digest> inside;
  std::vector<Digest> blocked;
  for (Nanos ms = 1; ms < 21'000; ++ms) {
    if (ms < 20'000 && ms % 50 == 0) {
      enter(1, ms);
      inside.emplace(ms + 1, 1);
    }
    for (int i = ms < 20'000 ? random() % 30 : 0; i > 0; --i) {
      const Digest digest = random() & kDigestMask;
      enter(digest, ms);
      if (random() % 10 == 0) {
        blocked.push_back(digest);
      } else {
        inside.emplace(ms + (random() % 5 == 0 ? random() % 15 : 1), digest);
      }
    }
    for (; !inside.empty() && inside.begin()->first <= ms; inside.erase(inside.begin()))
      leave(inside.begin()->second, ms);
    if (ms % 100 == 99) pull(ms);
  }
  EXPECT_EQ(absent, blocked);
}

}  // namespace
}  // namespace cw::tap
