#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Poll : public testing::Test {
 protected:
  Poll() {
    ledger_.append({clean(0, 0)});
    ledger_.machine().leadership().freshness.emplace(1);
    query_.set_session(77);
    query_.add_chains(kChain);
    query_.add_from(0);
  }

  void vouch(Age age) {
    pb::FreshnessReport report;
    report.set_owner(1);
    report.set_serial(++reports_);
    report.mutable_roster()->add_chains(kChain);
    report.mutable_roster()->add_epochs(1);
    report.set_clock(1);
    report.set_made_at(now_);
    report.set_default_age(age);
    ledger_.machine().leadership().freshness->take(report, 0, now_);
  }

  // A poll 50 ms later, as a gateway makes and hears it.
  pb::PollAnswer poll() {
    pb::PollAnswer answer = *read_news(ledger_.machine(), query_, now_ += 50 * kMillisecond);
    if (answer.steps_size() > 0) watch_.hear(answer, 0);
    query_.clear_chains();
    query_.clear_from();
    query_.set_previous(answer.now());
    return answer;
  }

  Ledger ledger_;
  pb::PollQuery query_;
  Watch watch_;
  Nanos now_ = 100 * kSecond;
  uint64_t reports_ = 0;
};

TEST_F(Poll, ListsAChainOnlyWhenItHasNews) {
  vouch(100);
  EXPECT_EQ(poll().slices_size(), 1);
  EXPECT_THAT(poll().steps(), IsEmpty());
  ledger_.append({clean(0, 1)});
  const pb::PollAnswer answer = poll();
  EXPECT_THAT(answer.next_sequences(), ElementsAre(2));
  EXPECT_EQ(answer.slices(0).from(), 1);
}

TEST_F(Poll, KnowsEachAgeToAFewMillisecondsAndNeverAsLess) {
  for (int step = 0; step < 400; ++step) {
    if (step % 37 == 5) vouch(1 + step * 7 % 1900);
    const pb::PollAnswer answer = poll();
    const Age age = ledger_.machine().age(kChain, now_);
    EXPECT_EQ(watch_.age(answer) == kUnknownAge, age == kUnknownAge);
    EXPECT_GE(watch_.age(answer), age);
    EXPECT_LE(watch_.age(answer), age + 7);
  }
}

TEST_F(Poll, ALateChainCostsNothingWhileItStandsStill) {
  vouch(1200);
  poll();
  EXPECT_THAT(poll().steps(), IsEmpty());
}

TEST_F(Poll, IsLostIfItFollowsAnAnswerThatThisLeaderDidNotGiveLast) {
  const pb::PollQuery opening = query_;
  poll();
  EXPECT_TRUE(read_news(ledger_.machine(), opening, now_ + 1)->lost());

  ledger_.machine().set_leading(true);
  EXPECT_FALSE(read_news(ledger_.machine(), opening, now_ + 1)->lost());
  EXPECT_TRUE(poll().lost());
}

TEST_F(Poll, NeedsASession) {
  query_.clear_session();
  EXPECT_EQ(read_news(ledger_.machine(), query_, now_).error().code, Code::kInvalid);
}

}  // namespace
}  // namespace cw::ledger::test
