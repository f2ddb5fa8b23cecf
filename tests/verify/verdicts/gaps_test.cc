// What readers are told when part of the tagger's log is never read.
#include "base/verdict_text.h"
#include "tests/verify/verdicts/expect.h"

namespace cw::lab::gaps_test {
namespace {

constexpr Offer kQuery{.src = 0xc6120001, .dest = 0xc6120002, .src_port = 5353, .dest_port = 53, .size = 90};

class Gap : public testing::Test {
 protected:
  Gap() { rig_.run_traffic(4 * kSecond); }

  void call(Nanos time, Nanos gap = 20 * kMillisecond) {
    for (; time > 0; time -= gap) {
      rig_.send(kCall, serial_++);
      rig_.run_traffic(gap);
    }
  }

  // An owner that cannot read the checkpoint goes on from the present.
  void start_from_the_present() {
    rig_.ledger().chains.begin()->second.saved.checkpoint.resize(3);
    rig_.verifier().start();
  }

  Rig rig_{{.rate = 0, .path = {.loss = 0, .firewall_drops = 0}}};
  uint32_t serial_ = 0;
};

TEST_F(Gap, IsToldBeforeTheChainIsCurrentThoughNoPacketFollows) {
  call(3 * kSecond);
  rig_.verifier().kill();
  call(3 * kSecond);
  rig_.run_traffic(5 * kSecond);
  start_from_the_present();
  while (rig_.lag() > 2 * kSecond) rig_.run_traffic(kMillisecond);
  EXPECT_THAT(rig_.verdicts(), testing::Contains(testing::Field(&Verdict::open_ended, true)));
  EXPECT_THAT(rig_.finish().wrong, testing::IsEmpty());
}

// The call has a flow of its own, so the pool loses no block.
TEST_F(Gap, ItsRecordCostsNoLaterBlockItsVerdict) {
  call(5 * kSecond);
  rig_.verifier().kill();
  call(3 * kSecond);
  start_from_the_present();
  call(5 * kSecond);
  for (int query = 0; query < 3; ++query) {
    rig_.send(kQuery, serial_++);
    call(2 * kSecond);
    rig_.verifier().restart();
  }
  EXPECT_THAT(rig_.finish().wrong, testing::IsEmpty());
}

// After a silence rounds are short, and a fast call's block stays open while several end.
class LongBlock : public Gap, public testing::WithParamInterface<int> {
 protected:
  void call_and_query(Nanos time, std::optional<Tamper> tamper = {}) {
    for (; time > 0; time -= 20 * kMillisecond) {
      Offer query = kQuery;
      query.src_port += serial_;
      rig_.send(query, serial_++);
      rig_.send(kCall, serial_++, std::exchange(tamper, std::nullopt));
      call(20 * kMillisecond, kMillisecond);
    }
  }

  void begin_in_a_gap() {
    call_and_query(kSecond);
    rig_.run_traffic(400 * kMillisecond);
    call_and_query(2 * kSecond);
    rig_.verifier().kill();
    call_and_query(kSecond + GetParam() * 140 * kMillisecond);
    start_from_the_present();
  }
};

TEST_P(LongBlock, ThatBeganInAGapIsCoveredByARecord) {
  begin_in_a_gap();
  call_and_query(700 * kMillisecond);
  if (GetParam() % 2 == 0) rig_.tap(0).restart();
  call_and_query(2 * kSecond);
  EXPECT_THAT(rig_.finish().wrong, testing::IsEmpty());
}

TEST_P(LongBlock, ThatBeganInAGapLeavesNoFindingInThePool) {
  begin_in_a_gap();
  call_and_query(600 * kMillisecond);
  call_and_query(2 * kSecond, Tamper{Attack::kDrop, 2});
  rig_.finish();
  const auto told = std::ranges::find(rig_.verdicts(), Outcome::kTampered, &Verdict::outcome);
  ASSERT_NE(told, rig_.verdicts().end());
  EXPECT_NE(told->flow, kPoolFlow) << format_line("", *told, false);
}

INSTANTIATE_TEST_SUITE_P(Phases, LongBlock, testing::Range(0, 8));

TEST(FirstLog, ThatIsOverrunBeforeAnyoneReadsItIsCoveredFromItsStart) {
  Rig rig({.rate = 2000, .flows = pb::FLOWS_CHAIN, .start_up = 0});
  rig.verifier().kill();
  rig.run_traffic(5 * kSecond);
  rig.ledger().chains[1].saved.checkpoint = "\3";
  rig.verifier().start();
  rig.run_traffic(3 * kSecond);
  EXPECT_THAT(rig.finish().wrong, testing::IsEmpty());
}

// The verifier goes on from the present, in the middle of a busy call's block.
std::vector<Verdict> verdicts_with_a_skip(const PathConditions& path, uint32_t restart_at) {
  Rig rig({.rate = 0, .path = path});
  for (uint32_t serial = 0; serial < 10'000; ++serial) {
    Offer offer = kCall;
    if (serial % 1000 == 900) offer.src_port = 20'000 + serial;
    rig.send(offer, serial);
    rig.world().run_for(500 * kMicrosecond);
    if (serial != restart_at) continue;
    rig.verifier().kill();
    rig.saved().saved.checkpoint = "\3";
    rig.verifier().start();
  }
  rig.finish();
  return rig.verdicts();
}

TEST(SkippedLog, N1684_LeavesNoOtherFlowsPolicyDropsInThePool) {
  for (uint32_t restart_at = 6000; restart_at < 7000; restart_at += 200) {
    for (const Verdict& verdict : verdicts_with_a_skip({}, restart_at))
      EXPECT_LE(verdict.policy_drops, verdict.packets) << restart_at;
  }
}

// A sound pool counts the resets that are of no flow, so only the one that was dealt the call must have none.
TEST(SkippedLog, N1684_TellsNoPolicySendsInAPoolThatHasAnotherFlowsPackets) {
  std::vector<uint32_t> in_unknown;
  uint32_t in_known = 0;
  for (const Verdict& verdict : verdicts_with_a_skip({.ips_drops = 0.05}, 6000)) {
    if (verdict.flow != kPoolFlow) continue;
    if (verdict.outcome == Outcome::kUnverifiable && !verdict.intact) {
      in_unknown.push_back(verdict.policy_sends);
    } else {
      in_known += verdict.policy_sends;
    }
  }
  EXPECT_FALSE(in_unknown.empty());
  EXPECT_THAT(in_unknown, testing::Each(0));
  EXPECT_GT(in_known, 0);
}

TEST(SkippedLog, N1684_LeavesNoOtherFlowsPolicyChangesInThePool) {
  uint32_t shown = 0;
  for (const Verdict& verdict : verdicts_with_a_skip({.translation = Translation::kAddress}, 6000)) {
    EXPECT_LE(verdict.policy_changes, verdict.packets);
    shown += verdict.policy_changes;
  }
  EXPECT_GT(shown, 0);
}

// Slow pulls place the tagger's clock only roughly, and an idle chain's strays are dated by it.
TEST(Strays, TheirTimesHoldTheTrueOneHoweverRoughlyTheClockIsKnown) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Rig rig({.seed = seed, .rate = 0});
    rig.run_traffic(4 * kSecond);
    rig.world().network().weather = {.jitter = 80 * kMillisecond};
    rig.verifier().restart();
    rig.run_traffic(3 * kSecond);
    const Nanos injected = rig.tap(0).wall();
    rig.inject(kCall, 1, 2);
    rig.finish();
    ASSERT_EQ(rig.verdicts().size(), 1);
    EXPECT_LE(rig.verdicts().front().first_time, injected + kMillisecond) << "seed " << seed;
    EXPECT_GE(rig.verdicts().front().last_time, injected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace cw::lab::gaps_test
