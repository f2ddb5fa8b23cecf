// What a tenant is told, and how soon. Times leave out the pull, the ledger and the reader.
#include <gmock/gmock.h>

#include "tests/decide/script.h"

namespace cw::decide::test {
namespace {

using enum Act::What;
using enum Trouble::What;
using testing::IsEmpty;

constexpr Nanos kTimely = 1200 * ms;

std::function<bool(const Frame&)> sent_between(double from, double to) {
  return [=](const Frame& frame) { return frame.at >= Script::at(from) && frame.at < Script::at(to); };
}

// How many seconds' worth of 18 are not vouched for in time. The last packets have none to overtake them.
double seconds_lost(const Outcome& outcome) {
  return 18 * (1 - outcome.vouched_within(kTimely, sent_between(0, 18)));
}

TEST(Honest, TrafficIsVouchedForInTime) {
  Script s;
  s.others(625), s.blocks(1, 0.01), s.stream(1), s.retries(5, 1);
  const Outcome outcome = s.play();
  EXPECT_EQ(seconds_lost(outcome), 0);
  EXPECT_THAT(outcome.got.shown(), IsEmpty());
  EXPECT_EQ(outcome.got.out.blocked.size(), outcome.truth.at[1].size() - outcome.truth.at[2].size());
}

TEST(Honest, G34_AFunctionThatTakesASecondMakesNothingLate) {
  Script s;
  s.others(625), s.blocks(1, 0.01), s.delay[3] = sec;
  EXPECT_EQ(seconds_lost(s.play()), 0);
}

TEST(Honest, AFunctionThatLetsNothingOutIsSilent) {
  Script s;
  s.others(50, 5), s.blocks(3, 1);
  const Outcome outcome = s.play();
  EXPECT_THAT(outcome.got.fates, testing::Each(Fate::kSilent));
  EXPECT_THAT(outcome.got.out.blocked, IsEmpty());
}

TEST(Honest, AFunctionsOwnPacketsAreListed) {
  Script s;
  s.others(50, 5), s.story.rules[3].may_send = true, s.forges(3, 1), s.forges(3, 2);
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.got.out.sent.size(), 2);
  EXPECT_THAT(outcome.got.shown(), IsEmpty());
}

TEST(Gaps, ARestartCostsLittleMoreThanItsOwnTime) {
  for (int each = 0; each < 8; ++each) {
    const uint8_t point = std::array{0, 1, 3, 7}[each / 2];
    const bool is_exact = each % 2 == 0;  // Otherwise only the bounds of runs of 240 ms are known.
    Script s;
    s.knowledge.fetch = is_exact ? Knowledge::kAlways : Knowledge::kNever;
    s.others(625), s.blocks(1, 0.01);
    point == 0 || point == 7 ? s.trouble(kBlind, {point}, 5, 0.5) : s.witness(kBlind, point, 5, 0.5);
    const Outcome outcome = s.play();
    EXPECT_LT(seconds_lost(outcome), is_exact ? 1.1 : 1.8) << each;
    EXPECT_THAT(outcome.got.shown(), IsEmpty());
    EXPECT_EQ(outcome.false_vouches(), 0);
  }
}

TEST(Gaps, SheddingAMomentInEveryThreeSecondsLeavesMostVouchedFor) {
  Script s;
  s.others(625), s.blocks(1, 0.01);
  s.knowledge.fetch = Knowledge::kAlways;
  for (int when = 0; when < 18; when += 3) s.trouble(kShed, {0}, when, 0.005);
  EXPECT_LT(seconds_lost(s.play()), 6 * 0.5);
}

TEST(Gaps, ACountedShadowEndsSoonEnoughToTellAForgery) {
  Script s;
  s.others(625), s.trouble(kShed, {0}, 5, 0.05), s.forges(0, 6.2);
  const Outcome outcome = s.play();
  ASSERT_EQ(outcome.got.out.findings.size(), 1);
  EXPECT_TRUE(outcome.got.out.findings[0].sure);
}

TEST(Gaps, ACountExcusesNoMoreThanItself) {
  Script s;
  s.others(625, 10), s.trouble(kOverflow, {3}, 5, 0.1), s.during(2, 5, 5.1, {kDrop}, 0.5);
  const Outcome outcome = s.play();
  const size_t lost = outcome.truth.harmed_at.size();
  EXPECT_EQ(outcome.got.out.findings.size(), lost - outcome.truth.gaps[0].count);
  EXPECT_THAT(outcome.got.out.findings, testing::Each(testing::Field(&Finding::sure, false)));
}

TEST(Gaps, WhatPassedUnloggedIsExcusedWithTheGapsCause) {
  Script s;
  s.others(100, 10), s.trouble(kBlind, {0}, 5, 1);
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.got.out.excused.size(), outcome.truth.harmed_at.size());
  EXPECT_THAT(outcome.got.out.excused, testing::Each(testing::Field(&Extra::cause, 1)));
  EXPECT_THAT(outcome.got.out.doubts, testing::Each(testing::Field(&Doubt::cause, 1)));
}

TEST(Gaps, WhatIsLostInABlindTimeIsDecidedSoonAfterIt) {
  Script s;
  s.tries({5.2}), s.trouble(kDead, {3}, 5, 0.5);
  EXPECT_LT(s.play().got.decided_at[0], s.at(6.3));
}

TEST(Gaps, AForgeryAfterLostStateIsShown) {
  Script s;
  s.others(100), s.plan.cold_at = s.at(5), s.forges(2, 10);
  EXPECT_EQ(s.play().shown(Kind::kInject), 1);
}

TEST(Bypasses, G35_ALastingOneIsToldWithinASecond) {
  for (const double rate : {2.0, 20.0, 625.0}) {
    Script s;
    s.others(rate), s.blocks(3, 0.01), s.during(2, 5, 20, {kReroute, 0, 4});
    const Outcome outcome = s.play();
    ASSERT_EQ(outcome.got.out.findings.size(), outcome.truth.deeds.size());
    for (size_t i = 0; const Finding& found : outcome.got.out.findings) {
      ASSERT_TRUE(found.kind == Kind::kReroute && found.hop == 2 && found.last_hop == 4 && found.packet);
      EXPECT_LE(outcome.got.found_at[i++] - outcome.truth.at[0][found.packet->place].at, sec);
      EXPECT_LE(outcome.got.decided_at[found.packet->place] - outcome.truth.at[0][found.packet->place].at,
                sec);
    }
  }
}

TEST(Bypasses, G10_AChangeOfSettingsSwallowsNoneThatCameBefore) {
  Script s;
  s.others(200, 8), s.during(2, 4, 4.9, {kReroute, 0, 4}), s.trouble(kNewKey, {}, 5.2, 3);
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.shown(Kind::kReroute), outcome.truth.deeds.size());
}

TEST(Bypasses, ASlowDetourIsShownAsOne) {
  for (const Nanos takes : {10 * ms, 1500 * ms, 10 * sec}) {
    Script s;
    s.others(200), s.tries({3}), s.story.rules[1].may_drop = true, s.once(0, 0, {kReroute, takes, 2});
    const Outcome outcome = s.play();
    EXPECT_EQ(outcome.got.out.findings.size(), 1);
    EXPECT_EQ(outcome.shown(Kind::kReroute), 1);
  }
}

TEST(Floods, ForgeriesAmongLossesAreTold) {
  Script s;
  s.others(2000, 45), s.during(0, 0, 45, {kDrop}, 0.01);
  for (int i = 0; i < 100; ++i) s.forges(6, 25 + 0.19 * i);
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.got.out.findings.size(), outcome.truth.deeds.size());
  EXPECT_EQ(outcome.shown(Kind::kInject), 100);
}

TEST(Floods, G13_ForgeriesAfterSeventyThousandDropsAreTold) {
  for (const size_t halves : {Caps().halves, size_t{1000}}) {
    Script s;
    s.others(10'000, 8), s.others(100), s.during(0, 1, 8, {kDrop}), s.plan.caps.halves = halves;
    for (int i = 0; i < 290; ++i) s.forges(0, 12 + 0.02 * i);
    const Outcome outcome = s.play();
    EXPECT_GT(outcome.shown(Kind::kDrop), 70'000);
    EXPECT_EQ(outcome.shown(Kind::kInject), 290);
  }
}

// Each hop keeps most packets too long. They are then strays, and too many to be named.
TEST(Floods, N7400_APacketThatIsLateAtSeveralHopsMayBeLateAtEach) {
  Script s;
  s.others(100, 25), s.others(50, 50), s.blocks(1, 0.01);
  for (int hop = 0; hop < 7; ++hop) {
    for (int spell = 0; spell < 5; ++spell) {
      const double from = 1 + 0.37 * hop + 5 * spell;
      s.during(hop, from, from + 3, hop == 1 ? Act{kReturn, 2 * sec} : Act{kHold, 4 * sec});
    }
  }
  const Outcome outcome = s.play();
  size_t extra = 0;
  for (const Finding& finding : outcome.got.shown())
    extra += finding.kind == Kind::kInject ? std::max(finding.counted, 1U) : 0;
  ASSERT_GT(extra, 1000);
  const auto omits_the_drop = [](const Finding& finding) {
    const Finding::Other drop{Kind::kDrop, finding.hop, finding.hop};
    return finding.kind != Kind::kDrop && std::ranges::count(finding.others, drop) == 0;
  };
  EXPECT_EQ(std::ranges::count_if(outcome.got.shown(), omits_the_drop), 0);
}

TEST(Floods, OfATapHideNoMoreDropsThanItsCountsAllow) {
  Script s;
  s.others(5000, 8), s.during(6, 1, 3, {kDrop}, 0.1), s.plan.caps.halves = 500;
  for (int i = 0; i < 70; ++i) s.trouble(kShed, {7}, 0.1 * i, 0.0999, 0.5);
  const Outcome outcome = s.play();
  size_t counted = 0;
  for (const Gap& gap : outcome.truth.gaps) counted += gap.count;
  EXPECT_GE(outcome.got.out.findings.size(), outcome.truth.harmed_at.size() - counted);
  EXPECT_LE(outcome.got.shown().size(), outcome.truth.deeds.size());
}

TEST(Floods, EveryPacketOfOneConnectionIsAltered) {
  Script s;
  s.others(5000, 6), s.during(2, 1, 5, {kModify});
  for (Frame& frame : s.story.sent) frame.connection = 1;
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.got.out.findings.size(), outcome.truth.deeds.size());
  EXPECT_EQ(outcome.shown(Kind::kModify), outcome.truth.deeds.size());
}

TEST(Floods, ABlackHoleStaysWithinTheCapsAndTheChainRecovers) {
  const auto play = [](double rate) {
    Script s;
    s.others(rate, 8), s.others(100), s.during(2, 1, 8, {kDrop});
    s.plan.caps = {.inside = 2000, .recalled = 2000, .halves = 1000};
    return s.play();
  };
  const Outcome outcome = play(10'000);
  EXPECT_LT(outcome.got.most_bytes, 8 << 20);
  EXPECT_GT(outcome.shown(Kind::kDrop), 500);
  EXPECT_EQ(outcome.got.shown().size(), outcome.shown(Kind::kDrop));
  EXPECT_EQ(outcome.false_vouches(), 0);
  EXPECT_EQ(outcome.vouched_within(kTimely, sent_between(15, 20)), 1);
}

// Resent segments and duplicate ACKs are identical, as in IPv6 without timestamps.
TEST(Tcp, WithOnePercentLossHasEachDropToldAndTheRestVouchedFor) {
  Script s;
  for (uint32_t connection = 0; connection < 20; ++connection) {
    Frame frame;
    Nanos repeats_until = 0;
    for (Nanos at = s.at(0); at < s.at(20); at += s.random.in(1, 20 * ms)) {
      if (at > repeats_until) frame = fresh_frame(at, s.random);
      if (at > repeats_until && s.random.odds(0.01)) repeats_until = at + 70 * ms;
      frame.at = at;
      frame.connection = connection;
      s.story.sent.push_back(frame);
    }
  }
  s.delay[2] = 50 * ms, s.during(2, 0, 20, {kDrop}, 0.01), s.forges(2, 10);
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.got.out.findings.size(), outcome.truth.deeds.size());
  EXPECT_EQ(outcome.shown(Kind::kInject), 1);
  EXPECT_EQ(outcome.false_vouches(), 0);
  EXPECT_GT(outcome.vouched_within(kTimely), 0.98);
}

// The second function has two instances. Flows that are odd go to the second.
class Instances : public testing::TestWithParam<bool> {
 protected:
  Instances() {
    s.others(625), s.instances(3, 2);
    if (GetParam()) s.blocks(3, 0.01);
  }

  static bool is_firsts(const Frame& frame) { return frame.flow % 2 == 0 && frame.at < Script::at(18); }

  Script s;
};

TEST_P(Instances, OneThatPausesIsNotOvertakenByTheOther) {
  for (const int hop : {2, 3, 4}) {
    s.acts.emplace_back([hop](int each, uint8_t, const Frame& frame, Act& act) {
      const Nanos ends = Script::at(3 * hop);
      if (each == hop && frame.flow % 2 == 1 && frame.at > ends - 2 * sec && frame.at < ends)
        act.delay = ends - frame.at;
    });
  }
  const Outcome outcome = s.play();
  EXPECT_THAT(outcome.got.shown(), IsEmpty());
  EXPECT_EQ(outcome.vouched_within(kTimely, is_firsts), 1);
}

TEST_P(Instances, ABlindOneNeitherBlindsTheOtherNorExcusesForgeries) {
  s.witness(kBlind, 3, 3, 17, 1);
  for (int i = 0; i < 100; ++i) s.forges(4, 4 + 0.15 * i);
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.vouched_within(kTimely, is_firsts), 1);
  EXPECT_EQ(outcome.got.shown().size(), 100);
  EXPECT_EQ(outcome.shown(Kind::kInject), 100);
  EXPECT_EQ(outcome.false_vouches(), 0);
}

TEST_P(Instances, ABlindNatDoesNotBlindTheOther) {
  s.story.rules[3].rewrites = true, s.witness(kBlind, 3, 3, 17, 1);
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.vouched_within(kTimely, is_firsts), 1);
  EXPECT_THAT(outcome.got.shown(), IsEmpty());
}

TEST_P(Instances, ADeadOneCastsNoShadow) {
  s.witness(kDead, 3, 3, 17, 1), s.story.rules[3].rewrites = true, s.forges(4, 10);
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.vouched_within(kTimely, is_firsts), 1);
  EXPECT_EQ(outcome.got.shown().size(), 1);
}

TEST_P(Instances, JoinAndLeaveWithoutAGap) {
  s.story.steer = [](int point, const Frame& frame) -> uint8_t {
    return point == 1 || point == 5 ? 0 : (frame.at / (4 * sec) + frame.flow % 2) % 5;
  };
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.vouched_within(4 * sec, [](const Frame& frame) { return frame.at < Script::at(18); }), 1);
  EXPECT_THAT(outcome.got.shown(), IsEmpty());
}

TEST_P(Instances, GoingRoundAllIsAReroute) {
  s.during(2, 5, 6, {kReroute, 0, 4});
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.shown(Kind::kReroute), outcome.truth.deeds.size());
  EXPECT_LE(outcome.got.found_at.back(), s.at(7));
}

TEST_P(Instances, AFindingNamesItsInstance) {
  s.acts.emplace_back([](int hop, uint8_t to, const Frame& frame, Act& act) {
    if (hop == 3 && to == 1 && frame.at % sec < 5 * ms && act.what == kPass) act.what = kModify;
  });
  const std::vector<Finding> shown = s.play().got.shown();
  ASSERT_THAT(shown, testing::Not(IsEmpty()));
  for (const Finding& found : shown) EXPECT_TRUE(found.hop == 3 && found.seen.source.instance == 1);
}

INSTANTIATE_TEST_SUITE_P(MayDrop, Instances, testing::Bool());

TEST(Selectors, OnlyWhatMustCrossAFunctionIsMissedThere) {
  Script s;
  s.others(625, 10), s.story.selective = {3}, s.delay[3] = sec, s.during(2, 5, 5.1, {kReroute, 0, 4});
  const Outcome outcome = s.play();
  ASSERT_LT(outcome.truth.at[3].size(), outcome.truth.at[0].size() * 0.6);
  EXPECT_EQ(outcome.got.shown().size(), outcome.truth.deeds.size());
  EXPECT_EQ(outcome.shown(Kind::kReroute), outcome.truth.deeds.size());
  EXPECT_EQ(outcome.got.out.doubts.size(), outcome.truth.deeds.size());
}

TEST(Mirrors, WhatASensorMissedIsItsOwnFinding) {
  Script s;
  s.others(100, 10), s.tries({5}), s.story.mirrored = 2, s.once(7, 0, {kDrop});
  const Outcome outcome = s.play();
  ASSERT_EQ(outcome.got.shown().size(), 1);
  EXPECT_EQ(outcome.got.out.findings[0].hop, 7);
  EXPECT_THAT(outcome.got.out.doubts, testing::ElementsAre(testing::Field(&Doubt::hop, 7)));
}

TEST(RoutedLinks, MayChangeOnlyWhatTheirRulesSay) {
  Script s;
  s.others(100, 10), s.story.rules[2] = {.envelope = ~uint64_t{0xffff}, .ttl_fall = 2},
                     s.during(2, 5, 6, {kTweak});
  const Outcome outcome = s.play();
  EXPECT_EQ(outcome.got.shown().size(), outcome.truth.deeds.size());
  EXPECT_EQ(outcome.shown(Kind::kModify), outcome.truth.deeds.size());
  EXPECT_EQ(outcome.got.out.doubts.size(), outcome.truth.deeds.size());
}

}  // namespace
}  // namespace cw::decide::test
