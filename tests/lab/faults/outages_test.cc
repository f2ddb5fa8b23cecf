#include "lab/faults/outages.h"

#include <gtest/gtest.h>

namespace cw::lab {
namespace {

constexpr uint32_t kVni = 7;
constexpr Nanos kStopped = 100 * kSecond;
constexpr Nanos kBack = kStopped + 2 * kSecond;
constexpr Nanos kMeanwhile = kStopped + kSecond;

class OutagesTest : public testing::Test {
 protected:
  OutagesTest() {
    pb::ChainSpec chain;
    chain.set_vni(kVni);
    chain.set_tagger("tagger");
    chain.add_functions()->set_witness("witness");
    chain.set_exit("exit");
    outages_.add_chain(chain);
  }

  void stop(const std::string& node, bool killed) {
    outages_.paused(node, kStopped);
    if (killed) outages_.killed(node, kStopped);
    outages_.back(node, kBack);
  }

  void pass(Nanos sent, Nanos departed, Fate fate = Fate::kDelivered) {
    outages_.see(kVni, {.packets = {{.sent = sent, .departed = departed, .fate = fate}}});
  }

  void lose_in_tagger(Nanos sent) {
    outages_.see(kVni, {.unseen = {{.sent = sent, .fate = Fate::kLostByTap}}});
  }

  void hear(Outcome outcome, Nanos first, Nanos last) {
    Verdict verdict;
    verdict.outcome = outcome;
    verdict.first_time = first;
    verdict.last_time = last;
    outages_.hear(kVni, verdict);
  }

  Counts violations() const { return outages_.tally().violations; }

  Outages outages_;
};

TEST_F(OutagesTest, CountThePacketsThatPassAStoppedTap) {
  stop("witness", true);
  for (const Nanos time : {kStopped - 1, kMeanwhile, kBack + 1}) pass(time, time);
  EXPECT_EQ(outages_.tally().checked, (Counts{{"packets_past_stopped_taps", 1}}));
  EXPECT_EQ(violations(), Counts());
}

TEST_F(OutagesTest, AllowNoLossPastTheTagger) {
  stop("tagger", true);
  stop("exit", true);
  pass(kStopped, kStopped, Fate::kLostByTap);
  EXPECT_EQ(violations(), (Counts{{"traffic_lost", 1}}));
}

TEST_F(OutagesTest, AllowNoLossInATaggerThatRunsOrStopsOrIsDead) {
  stop("tagger", true);
  for (const Nanos time : {kSecond, kStopped - kMillisecond, kMeanwhile}) lose_in_tagger(time);
  EXPECT_EQ(violations(), (Counts{{"traffic_lost", 3}}));
}

TEST_F(OutagesTest, LetNoPacketWaitForAPausedTagger) {
  stop("tagger", false);
  for (const Nanos time : {kStopped - kMillisecond, kMeanwhile}) pass(time, kBack + 1);
  EXPECT_EQ(violations(), (Counts{{"traffic_stopped", 2}}));
}

TEST_F(OutagesTest, AllowNothingCleanThatADeadTapLetPass) {
  stop("witness", true);
  hear(Outcome::kUnverifiable, kMeanwhile, kMeanwhile);
  hear(Outcome::kClean, kStopped - kSecond, kStopped - 1);
  EXPECT_EQ(violations(), Counts());
  hear(Outcome::kClean, kStopped - 1, kMeanwhile);
  EXPECT_EQ(violations(), (Counts{{"false_clean", 1}}));
}

TEST_F(OutagesTest, AllowCleanBlocksWhileAPausedTapsRingFills) {
  stop("witness", false);
  hear(Outcome::kClean, kMeanwhile, kMeanwhile);
  EXPECT_EQ(violations(), Counts());
}

}  // namespace
}  // namespace cw::lab
