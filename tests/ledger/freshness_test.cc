#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

constexpr uint64_t kOwner = 11;
constexpr Nanos kLeaderAhead = 5000 * kSecond;

class FreshnessTest : public testing::Test {
 protected:
  FreshnessTest() { hold(kChain, 100 * kMillisecond); }

  void hold(ChainId chain, Nanos lag) {
    reporter_.hold(chain, 1, [this, lag] { return now_ - lag; });
  }
  void deliver(const pb::FreshnessReport& report) {
    reporter_.take(leader_.take(report, 0, now_ + kLeaderAhead), now_);
  }
  void exchange() { deliver(reporter_.report(now_)); }

  void settle() {
    exchange();
    exchange();
  }

  Age age(ChainId chain = kChain, uint64_t epoch = 1) const {
    return age_of(leader_.complete_at(chain, kOwner, epoch), now_ + kLeaderAhead);
  }

  Nanos now_ = 10 * kSecond;
  Reporter reporter_{kOwner};
  Freshness leader_{1};
};

auto about(Age age) { return testing::AllOf(testing::Ge(age), testing::Le(age + 20)); }

TEST_F(FreshnessTest, IsUnknownUntilTheVerifierHasSeenTheLeadersClock) {
  exchange();
  EXPECT_EQ(age(), kUnknownAge);
  exchange();
  EXPECT_THAT(age(), about(100));
}

TEST_F(FreshnessTest, AgesWhileNothingIsHeard) {
  settle();
  now_ += 3 * kSecond;
  EXPECT_THAT(age(), about(3100));
}

TEST_F(FreshnessTest, WhatWasKnownBeforeTheVerifiersClockStoodStillDoesNotLookFresh) {
  settle();
  const Nanos ahead = kLeaderAhead + 4 * kSecond;
  const auto age_after_a_report = [&] {
    reporter_.take(leader_.take(reporter_.report(now_), 0, now_ + ahead), now_);
    return age_of(leader_.complete_at(kChain, kOwner, 1), now_ + ahead);
  };
  EXPECT_GE(age_after_a_report(), 4100);
  EXPECT_EQ(age_after_a_report(), kUnknownAge);
  now_ += 200 * kMillisecond;
  EXPECT_THAT(age_after_a_report(), about(100));
}

TEST_F(FreshnessTest, AReportThatWasHeldUpDoesNotLookFresh) {
  settle();
  const pb::FreshnessReport held_up = reporter_.report(now_);
  now_ += 3 * kSecond;
  deliver(held_up);
  EXPECT_THAT(age(), about(3100));
}

TEST_F(FreshnessTest, AReplyThatWasHeldUpMakesItOlderNotYounger) {
  const pb::FreshnessReply held_up = leader_.take(reporter_.report(now_), 0, now_ + kLeaderAhead);
  now_ += kSecond;
  reporter_.take(held_up, now_);
  exchange();
  EXPECT_THAT(age(), about(1100));
}

TEST_F(FreshnessTest, ANewLeaderKnowsNothingAndCannotUseTheOldOnesClock) {
  settle();
  leader_ = Freshness(2);
  exchange();
  EXPECT_EQ(age(), kUnknownAge);
  exchange();
  EXPECT_THAT(age(), about(100));
}

TEST_F(FreshnessTest, ALeaderThatLacksAcknowledgedWritesIgnoresTheReport) {
  reporter_.acknowledged(1);
  settle();
  EXPECT_EQ(age(), kUnknownAge);
}

TEST_F(FreshnessTest, HoldsOnlyForTheEpochThatWasHeld) {
  settle();
  EXPECT_EQ(age(kChain, 2), kUnknownAge);
  EXPECT_EQ(age(kChain + 1), kUnknownAge);
}

TEST_F(FreshnessTest, AReleasedChainIsNotVouchedForEvenIfAnOldReportArrivesLast) {
  const pb::FreshnessReport with_chain = reporter_.report(now_);
  reporter_.release(kChain);
  settle();
  deliver(with_chain);
  settle();
  EXPECT_EQ(age(), kUnknownAge);
}

TEST_F(FreshnessTest, ALateChainHasItsOwnAge) {
  hold(kChain + 1, 5 * kSecond);
  reporter_.hold(kChain + 2, 1, [] { return kLongAgo; });
  settle();
  EXPECT_THAT(age(), about(100));
  EXPECT_THAT(age(kChain + 1), about(5000));
  EXPECT_EQ(age(kChain + 2), kUnknownAge);
}

TEST_F(FreshnessTest, TenThousandIdleChainsAddNothingToAReport) {
  for (ChainId chain = 100; chain < 10'100; ++chain) hold(chain, 100 * kMillisecond);
  settle();
  EXPECT_LT(reporter_.report(now_).ByteSizeLong(), 50);
  EXPECT_THAT(age(10'099), about(100));
}

}  // namespace
}  // namespace cw::ledger::test
