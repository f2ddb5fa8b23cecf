#include <gmock/gmock.h>

#include "tap/tagger_settings.h"
#include "verify/chain_verifier.h"

namespace cw::verify {
namespace {

using enum tap::Lapse::Kind;

// An idle chain of a tagger and an exit. Times are in seconds.
class LapseRecords : public testing::Test {
 protected:
  LapseRecords() { take_over(10, {}); }

  void take_over(Nanos now, const Checkpoint& saved) {
    verifier = std::make_unique<ChainVerifier>(
        tap::default_chain(1, Key{}),
        ChainVerifier::Options{.began = now * kSecond, .called_complete = 0, .checkpoint = saved});
    for (const size_t point : {0, 1}) verifier->start(point, {.log = 2, .since = kSecond}, 0, 0);
    work(now);
  }

  void work(Nanos through) {
    for (const size_t point : {0, 1}) verifier->progress(point, through * kSecond, 0);
    std::ranges::copy(verifier->advance(), std::back_inserter(told_));
  }

  void add(tap::Lapse::Kind kind, Nanos from, Nanos to, Nanos offset = 0, Nanos error = 0) const {
    verifier->add(0, {kind, tap::Side::kIn, from * kSecond, to * kSecond, 1, 1}, offset * kSecond,
                  error * kSecond);
  }

  bool is_recorded(Nanos time) {
    work(100);
    return std::ranges::any_of(told_, [=](const Verdict& verdict) {
      return verdict.flow == kStrayFlow && verdict.first_time <= time * kSecond &&
             time * kSecond <= verdict.last_time;
    });
  }

  std::unique_ptr<ChainVerifier> verifier;

 private:
  std::vector<Verdict> told_;
};

TEST_F(LapseRecords, N1601_AllowForTheErrorOfTheTapsClock) {
  add(kUnlogged, 20, 21, 0, 1);
  EXPECT_TRUE(is_recorded(19) && is_recorded(22));
  EXPECT_FALSE(is_recorded(18) || is_recorded(23));
}

TEST_F(LapseRecords, N1601_AreInACheckpointThatComesBeforeTheNextStep) {
  add(kUnlogged, 20, 21);
  verifier->progress(0, 22 * kSecond, 0);
  take_over(30, verifier->checkpoint());
  EXPECT_TRUE(is_recorded(20));
  EXPECT_FALSE(is_recorded(19));
}

TEST_F(LapseRecords, N1601_AreMadeForALapseThatComesAfterALaterOne) {
  add(kUnlogged, 20, 21);
  work(12);
  take_over(30, verifier->checkpoint());
  add(kDoubt, 14, 15);
  EXPECT_TRUE(is_recorded(14));
  EXPECT_FALSE(is_recorded(13));
}

TEST_F(LapseRecords, N1601_ReachBackPastAnEarlierOwnersRecord) {
  add(kUnlogged, 20, 21);
  work(22);
  take_over(30, verifier->checkpoint());
  add(kDoubt, 18, 23);
  EXPECT_TRUE(is_recorded(18));
  EXPECT_FALSE(is_recorded(17));
}

TEST_F(LapseRecords, N1601_AreMadeForALapseOnTheClockOfARestartedMachine) {
  add(kUnlogged, 0, 1, 40);
  EXPECT_TRUE(is_recorded(40));
}

}  // namespace
}  // namespace cw::verify
