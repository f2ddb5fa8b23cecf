// Histories that an earlier verifier got wrong, named after their entries in journal/bugs. Each is played
// with many phases and clock errors.
#include <gmock/gmock.h>

#include "tests/decide/script.h"

namespace cw::decide::test {
namespace {

using enum Act::What;
using enum Trouble::What;
using S = Script&;

struct HardCase {
  const char* name;
  int told;  // How many findings it gets at least. It never gets more than it has deeds.
  void (*write)(Script&);
};

void PrintTo(const HardCase& each, std::ostream* out) { *out << each.told; }

// As a gap, with no overlap.
void new_key(S s, double when) { s.trouble(kNewKey, {}, when, 0.1); }

// clang-format off
const HardCase kCases[] = {
  {"N1130_AKeepaliveOnASlowLinkIsDroppedAfterANewKey", 1, [](S s) {
    s.others(30), s.stream(1), s.delay[0] = 2400 * ms, s.plan.rekey_at = s.at(3), s.once(0, 11, {kDrop}); }},
  {"N1104_ASlowLinkDropsARetryAtANewKey", 1, [](S s) {
    s.others(5), s.tries({4.9, 6.4}), s.delay[0] = 1700 * ms, s.plan.rekey_at = s.at(5), s.once(0, 6, {kDrop}); }},
  {"N1104_TheSameWithTheKeyAsAGap", 0, [](S s) {
    s.others(5), s.tries({4.9, 6.4}), s.delay[0] = 1700 * ms, new_key(s, 5), s.once(0, 6, {kDrop}); }},
  {"F111_TheFirstOfThreeCopiesIsLedRound", 1, [](S s) {
    s.others(100, 8), s.tries({4, 4.02, 4.1}), s.once(2, 3, {kReroute, 0, 4}); }},
  {"N972_ANatBlocksMostLookalikesAndALinkDropsOne", 1, [](S s) {
    s.others(30, 8), s.stream(300, 3, 4, true), s.story.rules[1].rewrites = true, s.blocks(1, 0.9);
    s.once(2, 3.2, {kDrop}); }},
  {"N974_ANatBlocksOneOfTwoLookalikesAndALinkDropsTheOther", 1, [](S s) {
    s.others(30, 8), s.stream(100, 3, 3.02, true), s.story.rules[1] = {.may_drop = true, .rewrites = true};
    s.once(1, 0, {kBlock}), s.once(2, 0, {kDrop}); }},
  {"N1083_AFirewallBlocksLookalikesBeforeANat", 1, [](S s) {
    s.stream(100, 0, 6, true), s.blocks(1, 0.2), s.story.rules[3].rewrites = true, s.once(6, 3, {kDrop}); }},
  {"N1063_ANatQueuesABurstOfLookalikes", 0, [](S s) {
    s.others(30, 8), s.stream(2000, 3, 3.05, true), s.story.rules[1].rewrites = true, s.delay[1] = 8 * ms; }},
  {"N975_AnUnloggedTwinArrivesWhenTheDroppedOneIsDue", 0, [](S s) {
    s.others(50, 12), s.tries({4, 4.3}), s.trouble(kShed, {0}, 3.999, 0.002);
    s.once(0, 3, {kPass, 301 * ms}), s.once(0, 4.2, {kDrop}); }},
  {"N1103_ASlowLinkHoldsAPacketLonger", 1, [](S s) {
    s.others(30, 12), s.tries({5}), s.delay[2] = 900 * ms, s.once(2, 0, {kHold, 2700 * ms}); }},
  {"N706_AKeepaliveThatLeadsIsHeld", 0, [](S s) {
    s.others(50), s.stream(20), s.delay[2] = 200 * ms, s.stream_delay[2] = 0, s.once(2, 3, {kHold, 10 * sec}); }},
  {"K31_AStreamLosesCopiesAfterARestart", 0, [](S s) {
    s.others(50), s.stream(50), s.witness(kBlind, 3, 3, 0.5);
    for (const int when : {9, 11, 13}) s.once(2, when, {kDrop}); }},
  {"N1102_ARetryIsDroppedAfterARestart", 0, [](S s) {
    s.others(3), s.tries({4, 5.7}), s.witness(kDead, 1, 3.5, 1), s.once(0, 5, {kDrop}); }},
  {"N1021_RetriesInASlowFunctionAtAGap", 0, [](S s) {
    s.others(30), s.retries(10, 1.5), s.delay[1] = 1700 * ms, new_key(s, 4); }},
  {"N1021_NothingButRetriesInASlowLinkAtAGap", 0, [](S s) {
    s.retries(100, 1), s.delay[0] = 1700 * ms, s.trouble(kBlind, {0}, 0, 0.9); }},
  {"N1009_ThePathGetsQuickerAtAGap", 0, [](S s) {
    s.others(50), new_key(s, 5), s.during(6, 0, 5, {kPass, sec}); }},
  {"N775_AFirewallBlocksPartOfAStreamAndALinkStalls", 0, [](S s) {
    s.stream(50), s.blocks(1, 0.3), s.acts.emplace_back([](int hop, uint8_t, const Frame& frame, Act& act) {
      if (hop == 6 && frame.at % (4 * sec) < 1500 * ms) act.delay = 1500 * ms - frame.at % (4 * sec); }); }},
  {"N703_AnotherQueueFillsBesideAKeepalive", 0, [](S s) {
    s.others(50), s.stream(50), s.acts.emplace_back([](int hop, uint8_t, const Frame& frame, Act& act) {
      if (hop != 2 || frame.family == Script::kStream) return;
      act.delay = std::clamp<Nanos>((frame.at - Script::at(5)) / 10, ms, 200 * ms); }); }},
  {"N702_ACopyIsLostSoonAfterTheTaggersRestart", 0, [](S s) {
    s.others(50), s.stream(100, 0, 12), s.trouble(kBlind, {0}, 4, 0.5), s.once(2, 4.7, {kDrop}); }},
  {"N704_AKeepaliveLeadsAcrossAGap", 0, [](S s) {
    s.others(50), s.stream(20), s.delay[2] = 200 * ms, s.stream_delay[2] = 0, new_key(s, 4); }},
  {"N1105_AKeepaliveOnASlowLinkEndsAfterAGap", 0, [](S s) {
    s.others(30), s.stream(2, 0, 17), s.delay[2] = 1300 * ms, new_key(s, 3); }},
  {"N475_AKeepaliveTrails", 0, [](S s) { s.others(50), s.stream(20), s.stream_delay[2] = 200 * ms; }},
  {"N450_ASlowNormalizersWitnessRestarts", 0, [](S s) {
    s.others(30), s.stream(14, 0, 15, true), s.story.rules[1].rewrites = true, s.delay[1] = 500 * ms;
    s.witness(kBlind, 1, 5, 0.3); }},
  {"N386_APacketIsHeldAcrossANewKey", 1, [](S s) {
    s.others(30), s.tries({4}), s.once(2, 0, {kHold, 8 * sec}), s.plan.rekey_at = s.at(7); }},
  {"N387_ABlockedPacketReturnsAfterItsWitnessRestarts", 0, [](S s) {
    s.others(50, 25), s.tries({1}), s.blocks(1, 0.5), s.during(1, 0, 13.5, {kReturn, 20 * sec}, 0.1);
    s.witness(kBlind, 1, 13, 0.5), s.plan.handoff_odds = 0.02; }},
  {"N550_AForgerySoonAfterThatRestartIsTold", 1, [](S s) {
    s.others(50), s.blocks(1, 0.5), s.witness(kBlind, 1, 5, 0.5), s.forges(1, 11.5); }},
  {"N471_ASlowFunctionAKeepaliveAndHandoffs", 0, [](S s) {
    s.others(10), s.stream(1), s.delay[3] = 950 * ms, s.witness(kBlind, 1, 6, 1), s.plan.handoff_odds = 0.1; }},
  {"N472_AStreamOnTwoLanesAndHandoffs", 0, [](S s) {
    s.others(500, 2), s.stream(500, 0, 2), s.during(2, 0, 3, {kPass, 350 * ms}, 0.5), s.plan.handoff_odds = 0.1; }},
  {"N42_AnUntouchedStreamUnderManyGaps", 0, [](S s) {
    s.others(50, 10), s.stream(200, 0, 10), s.plan.cold_at = s.at(s.random.unit() * 9);
    for (int i = 0; i < 6; ++i) {
      const Source source{static_cast<uint8_t>(s.random.pick(0, 7))};
      const double from = s.random.unit() * 9;
      s.trouble(Trouble::What(s.random.pick(kBlind, kStall)), source, from, 0.2 * i);
    } }},
  {"K17_ALoneKeepaliveInASlowFunction", 0, [](S s) { s.stream(2), s.delay[3] = sec; }},
  {"K18_SomeCopiesAreHeldALittle", 0, [](S s) {
    s.others(50, 12), s.stream(100, 0, 12), s.during(2, 0, 12, {kPass, 300 * ms}, 0.1); }},
  {"N776_ACopyIsDroppedOnOneOfTwoPaths", 1, [](S s) {
    s.others(50, 12), s.stream(50, 0, 10), s.during(2, 0, 12, {kPass, 200 * ms}, 0.5), s.once(2, 4, {kDrop}); }},
  {"N714_ADropComesJustBeforeTheExitShedsMuch", 1, [](S s) {
    s.others(100), s.tries({4}), s.once(6, 0, {kDrop}), s.trouble(kShed, {7}, 4.9, 7); }},
  {"N162_APacketIsLedRoundANatWhoseWitnessSheds", 0, [](S s) {
    s.others(100, 10), s.tries({4}), s.story.rules[1].rewrites = true, s.once(0, 0, {kReroute, 0, 2});
    s.trouble(kShed, {1}, 3.9, 0.2, 0.3), s.trouble(kShed, {2}, 3.9, 0.2, 0.3); }},
  {"K45_APacketIsAlteredBesideALapseAbove", 1, [](S s) {
    s.others(100, 10), s.tries({4}), s.once(2, 0, {kModify}), s.trouble(kShed, {2}, 3.7, 0.25, 0.3); }},
  {"K38_OneCopyOfAStreamIsAltered", 1, [](S s) { s.others(50), s.stream(50), s.once(2, 3, {kModify}); }},
  {"K43_OneCopyOfALongStreamIsLedRound", 0, [](S s) {
    s.others(20, 50), s.stream(20, 0, 48), s.once(2, 3, {kReroute, 0, 4}), s.plan.handoff_odds = 0.05; }},
  {"K46_APacketIsHeldWhileTheStateIsLost", 1, [](S s) {
    s.others(50), s.tries({3}), s.once(2, 0, {kHold, 8 * sec}), s.plan.cold_at = s.at(6); }},
  {"N1131_ForgeriesFollowALongOverflow", 3, [](S s) {
    s.others(100, 30), s.witness(kShed, 3, 2, 7), s.plan.handoff_odds = 0.02;
    for (const int when : {14, 20, 29}) s.forges(2, when); }},
  {"N752_AFirewallTakesLongForOneConnection", 0, [](S s) {
    s.others(50), s.stream(5, 0, 18, true), s.blocks(1, 0.01), s.stream_delay[1] = 700 * ms; }},
};
// clang-format on

class HardCases : public testing::TestWithParam<HardCase> {};

TEST_P(HardCases, GetNoFalseAnswer) {
  for (const uint64_t seed : seeds(10)) {
    SCOPED_TRACE(seed);
    Script script(seed);
    script.knowledge.error = script.random.spread(ms / 10, 10 * ms);
    script.knowledge.run = script.random.in(80 * ms, 240 * ms);
    GetParam().write(script);
    const Outcome outcome = script.play();
    EXPECT_THAT(outcome.got.broken, testing::IsEmpty());
    EXPECT_EQ(outcome.false_vouches(), 0);
    EXPECT_GE(outcome.got.out.findings.size(), GetParam().told);
    EXPECT_LE(outcome.got.shown().size(), 2 * outcome.truth.deeds.size());
    EXPECT_LE(outcome.got.out.findings.size(), outcome.truth.deeds.size());
  }
}

INSTANTIATE_TEST_SUITE_P(, HardCases, testing::ValuesIn(kCases),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace cw::decide::test
