#include "tap/witness.h"

#include <malloc.h>

#include <map>
#include <random>

#include "lab/traffic/packet_builder.h"
#include "tests/tap/log_helpers.h"

namespace cw::tap {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using Doubt = Absent::Doubt;

constexpr LogKey kInKey{1, 2, Side::kIn};
constexpr LogKey kOutKey{1, 2, Side::kOut};

class WitnessTest : public ::testing::Test {
 protected:
  explicit WitnessTest(bool may_drop = true, bool follows = false)
      : witness(logs, {.chain = 1, .version = 1, .function = 2, .may_drop = may_drop, .follows = follows},
                0) {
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
    returned.insert(returned.end(), run.returned.begin(), run.returned.end());
    for (const Absent& packet : run.absent) {
      absent.push_back(packet.digest);
      doubts.push_back(packet.doubt);
      absent_places.push_back(entered.size() - run.count + packet.index);
      EXPECT_EQ(entered[entered.size() - run.count + packet.index], packet.digest);
    }
  }

  Logs logs{Role::kWitness, 1};
  PullService service{logs};
  Puller puller{service};
  Witness witness;
  std::map<LogKey, uint64_t> next_run;
  std::vector<Digest> entered, left, absent, returned;
  std::vector<Absent::Doubt> doubts;
  std::vector<size_t> absent_places;
  Nanos in_through = kLongAgo;
};

// The first packet makes the witness keep copies, by which it likens each new packet to one that entered.
TEST_F(WitnessTest, AnAcknowledgementThatIsSeenLeavingFirstIsNotBlocked) {
  const packet::Digester digester{Key{}};
  const Connection ends = lab::make_connection(packet::kTcp, "10.0.0.5", 40000, "198.51.100.9", 443);
  const auto show = [&](Side side, uint32_t ack, Nanos ms) {
    const lab::Frame frame = lab::build_frame({.connection = ends, .tcp_ack = ack});
    if (side == Side::kIn) witness.enter(frame, digester.digest(frame), ms * kMillisecond);
    if (side == Side::kOut) witness.leave(frame, digester.digest(frame), ms * kMillisecond);
  };
  leave(1, 2000);
  enter(2, 2010);
  leave(2, 2010);
  show(Side::kIn, 100, 3000);
  show(Side::kOut, 200, 3000);
  show(Side::kIn, 200, 3000);
  enter(3, 3100);
  leave(3, 3100);
  pull(5000);
  EXPECT_EQ(entered.size(), 4);
  EXPECT_THAT(absent, testing::Not(testing::Contains(entered.at(2))));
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

TEST_F(WitnessTest, AnOvertakenPacketIsAbsentAfter50Milliseconds) {
  for (const Digest digest : {1, 2, 3}) enter(digest, digest);
  leave(1, 9);
  leave(3, 10);
  pull(59);
  EXPECT_THAT(entered, ElementsAre(1));
  EXPECT_EQ(in_through, 2 * kMillisecond - kMicrosecond);
  pull(60);
  EXPECT_THAT(entered, ElementsAre(1, 2, 3));
  EXPECT_THAT(absent, ElementsAre(2));
  EXPECT_EQ(in_through, 60 * kMillisecond);
}

TEST_F(WitnessTest, ALastPacketIsAbsentAfterSilence) {
  enter(1, 10);
  pull(1209);
  EXPECT_TRUE(entered.empty());
  pull(1210);
  EXPECT_THAT(absent, ElementsAre(1));
}

TEST_F(WitnessTest, APacketLaterThanThePullIsNotForgotten) {
  enter(1, 10);
  pull(5);
  pull(20);
  EXPECT_LT(in_through, 10 * kMillisecond);
}

TEST_F(WitnessTest, TheTapsOwnStallIsNotTheFunctionsSilence) {
  enter(1, 10);
  logs.lapses().add({.kind = Lapse::Kind::kStall, .from = 0, .to = 3 * kSecond});
  pull(3001);
  leave(1, 3002);
  pull(3003);
  EXPECT_THAT(entered, ElementsAre(1));
  EXPECT_TRUE(absent.empty());
}

TEST_F(WitnessTest, AnAbsentPacketReturnsOnceAndOnlyWhileRemembered) {
  enter(1, 10);
  enter(2, 10);
  pull(2000);
  leave(1, 3000);
  leave(1, 3001);
  leave(2, 31'000);
  pull(32'000);
  EXPECT_THAT(left, ElementsAre(1, 1, 2));
  EXPECT_THAT(returned, ElementsAre(1));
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
  for (Digest digest = 0; digest < Witness::kMaxWaiting + 5; ++digest) enter(digest, 1);
  pull(2);
  EXPECT_EQ(absent.size(), 5);
}

TEST(Witness, KeepsNoCopyOfWhatFollowsTheIpPacketInAFrame) {
  Logs logs{Role::kWitness, 1};
  Witness witness(logs, {.chain = 1, .version = 1, .allowed = kNat}, 0);
  lab::Frame frame = lab::build_frame({lab::make_connection(packet::kUdp, "192.0.2.1", 1, "192.0.2.2", 2)});
  frame.resize(60'000);
  const size_t before = mallinfo2().uordblks;
  for (Digest digest = 0; digest < 2000; ++digest) witness.enter(frame, {.digest = digest}, kSecond);
  EXPECT_LE(mallinfo2().uordblks, before + WitnessTies::kMostBytes);
}

TEST_F(WitnessTest, TheBlockedCopiesOfAKeepaliveAreTheAbsentOnes) {
  std::vector<size_t> blocked;
  for (size_t copy = 0; copy < 1000; ++copy) {
    enter(1, 10 * copy);
    if (copy % 20 > 17) {
      blocked.push_back(copy);
    } else {
      leave(1, 10 * copy + 1);
    }
    if (copy % 10 == 9) pull(10 * copy + 5);
  }
  pull(20'000);
  EXPECT_EQ(absent_places, blocked);
  EXPECT_THAT(doubts, Each(Doubt::kNone));
  EXPECT_TRUE(returned.empty());
}

TEST_F(WitnessTest, ASlowFunctionWithManyCopiesInsideDropsNone) {
  constexpr Nanos kDelay = 200;
  const auto digest_at = [](Nanos ms) -> Digest { return ms % 2 == 0 ? ms + 2 : 1; };
  for (Nanos ms = 0; ms < 5000 + kDelay; ++ms) {
    if (ms < 5000) enter(digest_at(ms), ms);
    if (ms >= kDelay) leave(digest_at(ms - kDelay), ms);
    if (ms % 100 == 99) pull(ms);
  }
  pull(10'000);
  EXPECT_EQ(entered.size(), 5000);
  EXPECT_TRUE(absent.empty());
}

// Every packet takes 0.6 s, and one in 25 is a keepalive. The firewall blocks one in 100 of the others.
class SlowFirewall : public WitnessTest, public ::testing::WithParamInterface<bool> {
 protected:
  SlowFirewall() : WitnessTest(true, GetParam()) {}
};

TEST_P(SlowFirewall, KeepalivesMakeNoOtherPacketSeemBlockedWhetherOrNotItHeldSomeAtTheStart) {
  const Nanos first = GetParam() ? -600 : 0;
  const auto digest_at = [](Nanos ms) -> Digest { return (ms + 1000) % 250 == 0 ? 1 : ms + 2000; };
  const auto is_blocked = [](Nanos ms) { return ms % 1000 == 130; };
  std::vector<Digest> blocked;
  for (Nanos ms = 0; ms < 15'600; ms += 10) {
    if (ms < 15'000) enter(digest_at(ms), ms);
    if (ms < 15'000 && is_blocked(ms)) blocked.push_back(digest_at(ms));
    if (ms - 600 >= first && !is_blocked(ms - 600)) leave(digest_at(ms - 600), ms);
    if (ms % 100 == 90) pull(ms);
  }
  pull(20'000);
  EXPECT_EQ(absent, blocked);
  EXPECT_THAT(doubts, Each(Doubt::kNone));
}

INSTANTIATE_TEST_SUITE_P(Restarted, SlowFirewall, ::testing::Bool());

TEST_F(WitnessTest, CopiesThatAStalledFunctionLetsOutSlowlyAreNotAbsent) {
  Nanos inside = 0;
  for (Nanos ms = 0; ms < 4000; ++ms) {
    if (ms % 10 == 0) enter(1, ms);
    inside += ms % 10 == 0 ? 1 : 0;
    const bool stalled = ms >= 1000 && ms < 1500;
    if (!stalled && ms % 4 == 1 && inside > 0) {
      leave(1, ms);
      --inside;
    }
    if (ms % 100 == 99) pull(ms);
  }
  pull(10'000);
  EXPECT_EQ(entered.size(), left.size());
  EXPECT_TRUE(absent.empty());
}

TEST_F(WitnessTest, WhatAStoppedFunctionKeepsIsInDoubtAndBalancesWhenItReturns) {
  for (Nanos ms = 0; ms < 4000; ms += 10) {
    enter(ms % 30 == 0 ? 1 : ms, ms);
    pull(ms + 5);
  }
  for (Nanos ms = 0; ms < 4000; ms += 10) leave(ms % 30 == 0 ? 1 : ms, 4000 + ms / 100);
  pull(10'000);
  EXPECT_GT(absent.size(), 200);
  EXPECT_THAT(doubts, Each(Doubt::kSilent));
  EXPECT_THAT(returned, ::testing::UnorderedElementsAreArray(absent));
}

TEST_F(WitnessTest, ThreeLastPacketsAreBlockedAndAFourthIsASilence) {
  for (const Digest digest : {1, 2, 3}) enter(digest, 10);
  pull(2000);
  enter(4, 2010);
  pull(4000);
  enter(5, 4010);
  leave(5, 4011);
  enter(6, 4020);
  pull(6000);
  EXPECT_THAT(doubts, ElementsAre(Doubt::kNone, Doubt::kNone, Doubt::kNone, Doubt::kSilent, Doubt::kNone));
}

TEST_F(WitnessTest, AnOverflowOnTheWayBackCastsDoubtOnlyOnWhatWasInside) {
  enter(1, 10);
  logs.lapses().add({.side = Side::kOut, .from = 11 * kMillisecond, .to = 12 * kMillisecond, .packets = 1});
  logs.lapses().add({.side = Side::kIn, .from = 21 * kMillisecond, .to = 22 * kMillisecond, .packets = 1});
  enter(2, 20);
  enter(3, 30);
  leave(3, 31);
  pull(100);
  EXPECT_THAT(doubts, ElementsAre(Doubt::kOverflow, Doubt::kNone));
}

TEST_F(WitnessTest, TheSidesMayBeReadOutOfOrder) {
  for (const Digest digest : {1, 3, 9}) leave(digest, 10 + digest);
  for (const Digest digest : {1, 2, 3}) enter(digest, 9 + digest);
  enter(9, 30);  // Too long after its like left.
  pull(2000);
  EXPECT_THAT(absent, ElementsAre(2, 9));
}

TEST_F(WitnessTest, ACopyThatIsSeenLeavingFirstIsNotABlockedOnesReturn) {
  enter(1, 10);
  pull(2000);
  leave(1, 3000);
  enter(1, 3000);
  pull(5000);
  EXPECT_THAT(absent_places, ElementsAre(0));
  EXPECT_TRUE(returned.empty());

  leave(1, 6000);
  enter(1, 6010);  // Too late to be that one.
  pull(8000);
  EXPECT_THAT(absent_places, ElementsAre(0, 2));
  EXPECT_THAT(returned, ElementsAre(1));
}

TEST_F(WitnessTest, OnlyAPacketThatNeverEntersMayBeABlockedOnesAlteredForm) {
  const auto of_one_connection = [](Digest digest) { return packet::Digested{.digest = digest, .tag = 7}; };
  witness.enter({}, of_one_connection(1), 10 * kMillisecond);
  witness.leave({}, of_one_connection(2), 20 * kMillisecond);
  witness.enter({}, of_one_connection(2), 20 * kMillisecond);
  pull(2000);
  EXPECT_THAT(absent, ElementsAre(1));

  witness.enter({}, of_one_connection(3), 3000 * kMillisecond);
  witness.leave({}, of_one_connection(4), 3010 * kMillisecond);
  witness.leave({}, of_one_connection(5), 3010 * kMillisecond);
  witness.enter({}, of_one_connection(5), 3010 * kMillisecond);
  pull(5000);
  EXPECT_THAT(absent, ElementsAre(1));
}

TEST_F(WitnessTest, AReturnThatHasBeenReadStands) {
  enter(1, 10);
  pull(2000);
  leave(1, 3000);
  pull(3000);
  enter(1, 3001);
  pull(5000);
  EXPECT_THAT(absent, ElementsAre(1, 1));
  EXPECT_THAT(returned, ElementsAre(1));
}

// As after a pause, when all that entered is read first. The first two swap places in the function.
TEST_F(WitnessTest, APacketIsNotTakenForACopyThatEnteredAfterItLeft) {
  for (const Nanos ms : {1000, 2000, 3000}) {
    enter(1, ms);
    enter(2, ms);
  }
  leave(2, 1001);
  leave(1, 1001);
  for (const Nanos ms : {2001, 3001}) {
    leave(1, ms);
    leave(2, ms);
  }
  pull(6000);
  EXPECT_TRUE(absent.empty());
  EXPECT_TRUE(returned.empty());
}

// Few distinct digests, so that most packets have an identical twin in flight.
TEST_F(WitnessTest, AccountsForEveryPacketUnderRepeatsDropsAndReordering) {
  std::mt19937_64 random(7);
  std::multimap<Nanos, Digest> inside;
  std::map<Digest, int> kept;
  for (Nanos ms = 1; ms < 30'000; ++ms) {
    for (int i = ms < 20'000 ? random() % 30 : 0; i > 0; --i) {
      const Digest digest = random() % 2 ? random() % 50 : random() & kDigestMask;
      enter(digest, ms);
      const uint64_t fate = random() % 1000;
      if (fate < 100) {
        ++kept[digest];
      } else {
        inside.emplace(ms + (fate < 105 ? 3000 : fate < 300 ? random() % 30 : 1), digest);
      }
    }
    for (; !inside.empty() && inside.begin()->first <= ms; inside.erase(inside.begin())) {
      leave(inside.begin()->second, ms);
    }
    if (ms % 100 == 99) pull(ms);
  }
  for (const Digest digest : absent) --kept[digest];
  for (const Digest digest : returned) ++kept[digest];
  EXPECT_THAT(kept, ::testing::Each(::testing::Pair(::testing::_, 0)));
  EXPECT_EQ(entered.size() - absent.size(), left.size() - returned.size());
  EXPECT_GT(returned.size(), 100);
}

}  // namespace
}  // namespace cw::tap
