// The checker must pass a right record, and catch each fault planted in it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lab/check/chain_checker.h"
#include "lab/live/summary.h"
#include "lab/traffic/packet_builder.h"
#include "packet/tag_hash.h"

namespace cw::lab {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::Key;

constexpr Nanos kStart = 1'800'000'000 * kSecond;
constexpr Nanos kGap = 5 * kMillisecond;
constexpr uint32_t kPackets = 4000;
constexpr uint32_t kRoundPackets = 100;
constexpr uint64_t kCallFlow = kFirstOwnFlow;

// Even packets are one call, with a flow of its own. Odd ones are DNS queries, in the pool.
Connection connection_of(uint32_t packet) {
  return make_connection(17, "192.0.2.1", packet % 2 == 0 ? 5000 : 10'000 + packet, "198.51.100.1", 53);
}

class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    for (uint32_t i = 0; i < kPackets; ++i) {
      const Nanos left = kStart + i * kGap;
      truth_.packets.push_back(
          {left - kMillisecond, left + 30 * kMicrosecond, connection_id(connection_of(i)), i});
    }
    for (uint32_t first = 0; first < kPackets; first += kRoundPackets) {
      for (const uint32_t pooled : {1, 0}) {
        verdicts_.push_back({.log = 1,
                             .flow = pooled != 0 ? kPoolFlow : kCallFlow,
                             .block = first / kRoundPackets,
                             .packets = kRoundPackets / 2,
                             .first_time = kStart + (first + pooled) * kGap,
                             .last_time = kStart + (first + pooled + kRoundPackets - 2) * kGap,
                             .outcome = Outcome::kClean});
      }
    }
    verdict_of(0).connection = connection_of(0);
  }

  size_t place_of(uint32_t packet) const { return packet / kRoundPackets * 2 + 1 - packet % 2; }
  Verdict& verdict_of(uint32_t packet) { return verdicts_[place_of(packet)]; }

  void befall(uint32_t packet, Fate fate, uint8_t hop = 0) {
    truth_.packets[packet].fate = fate;
    truth_.packets[packet].change = Change::kNone;
    truth_.packets[packet].hop = hop;
  }

  void befall(uint32_t packet, Change change, uint8_t hop = 0) {
    truth_.packets[packet].change = change;
    truth_.packets[packet].hop = hop;
  }

  // The lab lets it go there so much later.
  void hold(uint32_t packet, Stage stage, Nanos after) {
    truth_.slips.push_back({packet, only(stage), kStart + packet * kGap + after});
  }

  void lose(uint32_t packet, Stage stage) {
    truth_.packets[packet].fate = Fate::kLostByLab;
    hold(packet, stage, 0);
  }

  void doubt(uint32_t packet, Reason reason = Reason::kTapOverflow) {
    verdict_of(packet).outcome = Outcome::kUnverifiable;
    verdict_of(packet).reason = reason;
  }

  void inject_near(uint32_t packet) {
    truth_.injections.push_back({kStart + packet * kGap, connection_of(packet), 3, true});
  }

  void accuse(uint32_t packet, Kind kind, const std::string& where) {
    verdict_of(packet).outcome = Outcome::kTampered;
    verdict_of(packet).findings.push_back({kind, 1, where, connection_of(packet)});
  }

  // The firewall lets a packet go 1.5 s late. Its block shows it as blocked, and a stray as dropped.
  Verdict& return_then_accuse(uint32_t packet, const std::string& where) {
    const Nanos returned = kStart + packet * kGap + 1500 * kMillisecond;
    hold(packet, function_stage(0), 1500 * kMillisecond);
    verdict_of(packet).policy_drops = 1;
    return *verdicts_.insert(verdicts_.begin() + place_of(packet + 1000),
                             {.log = 1,
                              .flow = kStrayFlow,
                              .packets = 1,
                              .first_time = returned,
                              .last_time = returned,
                              .outcome = Outcome::kTampered,
                              .findings = {{Kind::kDrop, 1, where, connection_of(packet)}}});
  }

  // Reads each verdict `delay` after its block, and is told the same of its freshness all along.
  Tally check(Nanos delay = 300 * kMillisecond, bool behind = false) {
    Tally tally;
    ChainChecker checker("web", path_, {}, tally, ids_);
    if (counted_) checker.doubt_lapses(*counted_);
    truth_.through = kForever;
    checker.add(truth_);
    auto next = verdicts_.begin();
    const Nanos end = std::max(kStart + kPackets * kGap, verdicts_.back().last_time) + 20 * kSecond;
    for (Nanos now = kStart; now < end; now += 100 * kMillisecond) {
      const auto due = [&] {
        return next->last_time + delay + (next - verdicts_.begin() >= late_from_ ? 4 * kSecond : 0);
      };
      for (; next != verdicts_.end() && due() <= now; ++next) checker.add(*next, now);
      checker.add_status(behind, now);
      checker.advance(now);
    }
    checker.finish(end);
    return tally;
  }

  PathSettings path_ = reference_path();
  ConnectionIds ids_;
  std::optional<Excuses> counted_;
  Truth truth_;
  std::vector<Verdict> verdicts_;
  ptrdiff_t late_from_ = kPackets;  // From this verdict on, they are read 4 s later still.
};

// The source stalled as it sent its last packet, so that may be in the block before.
TEST_F(CheckerTest, N6101_ARunIsNotOverWhileItsBlocksHoldTooFewPackets) {
  const Nanos end = verdicts_.back().last_time;
  truth_.packets.push_back({end - kGap, end + 200 * kMillisecond, truth_.packets[0].connection, kPackets});
  truth_.through = kForever;
  Tally tally;
  ChainChecker checker("web", path_, {}, tally, ids_);
  checker.add(truth_);
  for (const Verdict& verdict : verdicts_) checker.add(verdict, verdict.last_time + kSecond);
  checker.advance(end + 3 * kSecond);
  EXPECT_FALSE(checker.complete());
  const Nanos time = end + 100 * kMillisecond;
  checker.add({.log = 1,
               .flow = kCallFlow,
               .block = kPackets / kRoundPackets,
               .packets = 1,
               .first_time = time,
               .last_time = time,
               .outcome = Outcome::kClean},
              time + 3 * kSecond);
  checker.advance(time + 3 * kSecond);
  EXPECT_TRUE(checker.complete());
}

TEST_F(CheckerTest, PassesARightRecord) {
  befall(101, Fate::kDropped, 1);
  accuse(101, Kind::kDrop, "firewall>ids");
  befall(250, Change::kModified, 0);
  accuse(250, Kind::kModify, "tagger>firewall");
  befall(399, Change::kRerouted, 1);
  accuse(399, Kind::kReroute, "ids");
  inject_near(520);
  accuse(520, Kind::kInject, "dpi>exit");
  befall(600, Fate::kBlocked);
  verdict_of(600).policy_drops = 1;

  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.reported, (Counts{{"drop", 1}, {"inject", 1}, {"modify", 1}, {"reroute", 1}}));
  EXPECT_EQ(tally.offered, kPackets);
  EXPECT_EQ(tally.timely, kPackets);
  EXPECT_EQ(tally.timely_connections, kPackets / 2 + 1);
}

TEST_F(CheckerTest, CatchesAFalseCleanOfEachKind) {
  befall(100, Fate::kDropped);  // A block's first packet.
  befall(250, Change::kModified);
  befall(399, Change::kRerouted);  // A block's last.
  befall(431, Fate::kLostByTap);
  inject_near(520);
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 5}}));
}

TEST_F(CheckerTest, CatchesContentsCalledIntactThatWereNot) {
  befall(250, Change::kModified);
  verdict_of(250).outcome = Outcome::kUnverifiable;
  verdict_of(250).intact = true;
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}}));
}

TEST_F(CheckerTest, ExcusesTamperingInABlockOfUnknownContentsOnlyForATapsTrouble) {
  befall(250, Change::kModified);
  doubt(250, Reason::kIdenticalCopies);
  EXPECT_EQ(check().violations, (Counts{{"finding_missed", 1}}));

  doubt(250);
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.excused, (Counts{{"modify", 1}}));
  EXPECT_EQ(tally.timely, kPackets - kRoundPackets / 2);
}

TEST_F(CheckerTest, AnAlteredPacketThatTheLabThenLostMayCountAsBlockedButIsNeverClean) {
  befall(250, Change::kModified);
  lose(250, function_stage(0));
  verdict_of(250).policy_drops = 1;
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}}));

  accuse(250, Kind::kModify, "tagger>firewall");
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.reported, (Counts{{"modify", 1}}));
}

TEST_F(CheckerTest, AllowsAnAlteredPacketToBeReportedOnceAsAStrayButNotLaterInItsFlow) {
  befall(250, Change::kModified, 2);
  verdict_of(250).outcome = Outcome::kUnverifiable;
  Verdict stray = verdicts_.back();
  stray.flow = kStrayFlow;
  stray.block = 0;
  stray.first_time = stray.last_time = verdict_of(250).last_time;
  stray.outcome = Outcome::kTampered;
  stray.findings = {{Kind::kInject, 1, "ids>dpi", connection_of(250), {{Kind::kModify, "ids>dpi"}}}};
  verdicts_.insert(verdicts_.begin() + place_of(3001), stray);
  EXPECT_THAT(check(300 * kMillisecond, true).examples, IsEmpty());

  accuse(350, Kind::kInject, "ids>dpi");
  stray.block = 1;
  verdicts_.insert(verdicts_.begin() + place_of(3501), stray);
  EXPECT_EQ(check(300 * kMillisecond, true).violations, (Counts{{"false_tampered", 1}, {"told_twice", 1}}));
}

TEST_F(CheckerTest, GivesAStrayThePacketThatNoBlockNamesAndStillCatchesOneReportedTwice) {
  befall(251, Change::kRerouted, 2);
  accuse(251, Kind::kReroute, "dpi");
  verdict_of(351).outcome = Outcome::kUnverifiable;
  Verdict stray = verdict_of(351);
  stray.flow = kStrayFlow;
  stray.block = stray.packets = 0;
  stray.outcome = Outcome::kTampered;
  stray.findings = {{Kind::kReroute, 1, "dpi"}};
  verdicts_.insert(verdicts_.begin() + place_of(401), stray);
  EXPECT_EQ(check().violations, (Counts{{"told_twice", 1}}));

  befall(351, Change::kRerouted, 2);
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(CheckerTest, TakesAStrayDropOnlyForAReturnedPacketThatWasHeldAgainThere) {
  Verdict& stray = return_then_accuse(250, "firewall>ids");
  const Counts accused{{"false_tampered", 1}};
  EXPECT_EQ(check().violations, accused) << "it was held only by the firewall";

  hold(250, link_stage(1), 4500 * kMillisecond);
  EXPECT_THAT(check().examples, IsEmpty());

  const Verdict right = stray;
  stray.findings[0].where = "ids>dpi";
  EXPECT_EQ(check().violations, accused) << "another place";
  stray = right;
  stray.findings[0].connection = connection_of(251);
  EXPECT_EQ(check().violations, accused) << "another connection";
  stray = right;
  stray.first_time = stray.last_time -= 12 * kSecond;
  EXPECT_EQ(check().violations, accused) << "another time";
  stray = right;
  stray.findings[0].kind = Kind::kInject;
  EXPECT_EQ(check().violations, accused) << "another kind";
  stray.findings[0].others = {{Kind::kDrop, "firewall>ids"}};
  EXPECT_THAT(check().examples, IsEmpty());
  stray = right;
  verdicts_.push_back(right);
  verdicts_.back().block = 1;
  EXPECT_EQ(check().violations, (Counts{{"told_twice", 1}}));
}

TEST_F(CheckerTest, TakesASecondDropOnlyOfAPacketThatALinkHeldAndTheLabThenLost) {
  accuse(250, Kind::kDrop, "tagger>firewall");
  Verdict& stray = return_then_accuse(250, "ids");
  truth_.slips[0].where = only(link_stage(0));
  verdict_of(250).policy_drops = 0;
  const Counts accused{{"false_tampered", 1}};
  EXPECT_EQ(check().violations, accused) << "it was delivered";

  lose(250, function_stage(1));
  EXPECT_THAT(check().examples, IsEmpty());

  stray.findings[0].where = "dpi>exit";
  EXPECT_EQ(check().violations, accused) << "it never got there";
  stray.findings[0] = {Kind::kInject, 1, "ids", connection_of(250)};
  EXPECT_EQ(check().violations, accused) << "another kind";
}

TEST_F(CheckerTest, WantsTheDropOfAReturnedPacketToldAsAStrayAndInNoOtherBlock) {
  befall(250, Fate::kDropped, 1);
  Verdict& stray = return_then_accuse(250, "firewall>ids");
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.reported, (Counts{{"drop", 1}}));

  stray.outcome = Outcome::kClean;
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}}));
  accuse(550, Kind::kDrop, "firewall>ids");
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}, {"false_tampered", 1}}));
}

TEST_F(CheckerTest, TakesNoStrayDropForAPacketThatAFunctionWhichMayNotDropHeld) {
  befall(250, Fate::kDropped, 2);
  return_then_accuse(250, "ids>dpi");
  truth_.slips[0].where = only(function_stage(1));
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}, {"false_tampered", 1}, {"policy_count", 1}}));
}

TEST_F(CheckerTest, LetsNoFindingTellOfTwoInjections) {
  inject_near(350);
  accuse(350, Kind::kModify, "dpi>exit");
  inject_near(1250);
  accuse(1250, Kind::kInject, "dpi>exit");

  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}, {"wrong_finding", 1}}));
}

TEST_F(CheckerTest, CatchesAFalseTampered) {
  accuse(250, Kind::kDrop, "ids>dpi");
  EXPECT_EQ(check().violations, (Counts{{"false_tampered", 1}}));
}

TEST_F(CheckerTest, CatchesAFalseTamperedThatAlsoSaysIntact) {
  accuse(250, Kind::kDrop, "ids>dpi");
  verdict_of(250).intact = true;
  EXPECT_THAT(check().violations, Contains(Key("false_tampered")));
}

TEST_F(CheckerTest, CatchesATapsOwnLossCalledADrop) {
  befall(250, Fate::kLostByTap, 2);
  accuse(250, Kind::kDrop, "ids>dpi");
  EXPECT_EQ(check().violations, (Counts{{"false_tampered", 1}}));
}

TEST_F(CheckerTest, AllowsTheLabsOwnLossToBeCalledADrop) {
  lose(250, link_stage(2));
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}}));
  accuse(250, Kind::kDrop, "ids>dpi");
  EXPECT_THAT(check().examples, IsEmpty());
  verdict_of(250).findings[0].where = "dpi";
  EXPECT_EQ(check().violations, (Counts{{"false_tampered", 1}})) << "it was lost elsewhere";
}

TEST_F(CheckerTest, FollowsAReroutedPacketIntoTheLabsOwnLoss) {
  befall(250, Change::kRerouted, 1);
  accuse(250, Kind::kReroute, "ids");
  accuse(250, Kind::kDrop, "dpi>exit");
  EXPECT_EQ(check().violations, (Counts{{"false_tampered", 1}}));
  lose(250, link_stage(3));
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(CheckerTest, LetsAPacketThatWasLostOnItsDetourBeToldAsDroppedWhereItLeft) {
  befall(250, Change::kRerouted, 1);
  accuse(250, Kind::kDrop, "firewall>ids");
  EXPECT_EQ(check().violations, (Counts{{"finding_missed", 1}, {"wrong_finding", 1}}));
  lose(250, link_stage(2));
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(CheckerTest, LetsAnAlteredPacketThatWasLostOnThatLinkBeToldAsOneDropOnly) {
  befall(250, Change::kModified, 2);
  lose(250, link_stage(2));
  accuse(250, Kind::kDrop, "ids>dpi");
  EXPECT_THAT(check().examples, IsEmpty());

  verdict_of(250).findings[0].packets = 2;
  EXPECT_EQ(check().violations, (Counts{{"told_twice", 1}}));

  verdict_of(250).findings = {{Kind::kInject, 1, "ids>dpi", connection_of(250)}};
  EXPECT_THAT(check().violations, Contains(Key("wrong_finding"))) << "it never arrived";
}

TEST_F(CheckerTest, CatchesAModificationToldAsADropAndAnInjection) {
  befall(250, Change::kModified, 2);
  for (const Kind kind : {Kind::kDrop, Kind::kInject}) {
    accuse(250, kind, "ids>dpi");
    verdict_of(250).findings.back().others = {{Kind::kModify, "ids>dpi"}};
  }
  EXPECT_EQ(check().violations, (Counts{{"told_twice", 1}}));
}

TEST_F(CheckerTest, N1680_LetsALostCopyBeVouchedForOnlyIfItsFunctionLetAnotherGoInItsPlace) {
  const auto violations = [&](Stage held_at, Nanos held_for, Stage lost_at, bool copies = true) {
    truth_.slips.clear();
    for (const uint32_t packet : {150, 550}) truth_.packets[packet].has_copies = copies;
    hold(150, held_at, held_for);
    lose(550, lost_at);  // 2 s later.
    return check().violations;
  };
  const Counts wrong{{"false_clean", 1}};
  const Stage ids = function_stage(1);
  EXPECT_THAT(violations(ids, 4 * kSecond, ids), IsEmpty());
  EXPECT_EQ(violations(ids, 4 * kSecond, ids, false), wrong);
  EXPECT_EQ(violations(ids, 1900 * kMillisecond, ids), wrong);
  EXPECT_EQ(violations(ids, 9 * kSecond, ids), wrong);
  EXPECT_EQ(violations(ids, 4 * kSecond, function_stage(2)), wrong);
  EXPECT_EQ(violations(link_stage(1), 4 * kSecond, link_stage(1)), wrong);
}

TEST_F(CheckerTest, N1441_GivesAHeldPacketOneSequelAndOnlyIfEvidenceWasLostMeanwhile) {
  const Counts wrong{{"told_twice", 1}};
  hold(151, link_stage(1), 4 * kSecond);
  accuse(151, Kind::kDrop, "firewall>ids");
  Finding& finding = verdict_of(151).findings.back();
  finding.sequels = 1;
  EXPECT_EQ(check().violations, wrong);
  doubt(3001, Reason::kTapBlind);
  EXPECT_EQ(check().violations, wrong);
  doubt(551, Reason::kTapBlind);
  EXPECT_THAT(check().violations, IsEmpty());
  finding.sequels = 2;
  EXPECT_EQ(check().violations, wrong);
  finding.packets = 2, finding.sequels = 0;
  EXPECT_EQ(check().violations, wrong);
  finding.packets = finding.sequels = 1;
  befall(151, Fate::kLostByLab);
  EXPECT_EQ(check().violations, wrong);
}

TEST_F(CheckerTest, N7400_GivesAHeldPacketASequelInAFloodOrWhileItsReaderIsBehind) {
  const Counts wrong{{"told_twice", 1}};
  hold(151, link_stage(1), 15 * kSecond);
  accuse(151, Kind::kDrop, "firewall>ids");
  verdict_of(151).findings.back().sequels = 1;
  EXPECT_EQ(check().violations, wrong);
  EXPECT_THAT(check(kSecond, /*behind=*/true).violations, IsEmpty());
  for (uint32_t more = 0; more < 4094; ++more) hold(200 + more % 1000, link_stage(3), 4 * kSecond);
  EXPECT_EQ(check().violations, wrong);
  hold(200, link_stage(3), 4 * kSecond);
  EXPECT_THAT(check().violations, IsEmpty());
}

TEST_F(CheckerTest, N1682_WantsADeedOnAHeldPacketToldOnceTheReaderIsCurrent) {
  const Counts wrong{{"finding_missed", 1}};
  befall(151, Change::kModified, 1);
  hold(151, link_stage(0), 15 * kSecond);
  accuse(151, Kind::kDrop, "tagger>firewall");
  EXPECT_EQ(check().violations, wrong);
  EXPECT_THAT(check(kSecond, /*behind=*/true).violations, IsEmpty());

  truth_.slips.back().where = only(link_stage(3));
  verdict_of(151).findings.back().where = "dpi>exit";
  EXPECT_EQ(check(kSecond, /*behind=*/true).violations, wrong);
}

TEST_F(CheckerTest, N1680_TakesAFindingInALaterCopysBlockOnlyIfAFunctionHeldThePacketUntilThen) {
  const auto violations = [&](Stage held_at, Nanos held_for, bool copies = true) {
    truth_.slips.clear();
    for (const uint32_t packet : {150, 550}) truth_.packets[packet].has_copies = copies;
    hold(150, held_at, held_for);
    lose(150, function_stage(2));
    return check().violations;
  };
  doubt(150, Reason::kFunctionSilent);
  accuse(550, Kind::kDrop, "dpi");
  const Counts wrong{{"false_tampered", 1}};
  EXPECT_THAT(violations(function_stage(0), 3 * kSecond), IsEmpty());
  EXPECT_EQ(violations(function_stage(0), 3 * kSecond, false), wrong);
  EXPECT_EQ(violations(function_stage(0), 1500 * kMillisecond), wrong);
  EXPECT_EQ(violations(link_stage(0), 3 * kSecond), wrong);
}

TEST_F(CheckerTest, N5400_TakesOneDropOfAVanishedPacketAtEachHop) {
  accuse(151, Kind::kDrop, "firewall>ids");
  Verdict& stray = return_then_accuse(151, "ids>dpi");
  stray.packets = verdict_of(151).policy_drops = 0;
  truth_.packets[151].fate = Fate::kLostByLab;
  truth_.slips = {{151, stages_between(0, sink_stage(3)), kStart + 151 * kGap}};
  const Counts twice{{"told_twice", 1}};
  EXPECT_EQ(check().violations, twice) << "one slip is one deed";

  truth_.slips.clear();
  for (Stage stage = 0; stage <= sink_stage(3); ++stage) hold(151, stage, 0);
  EXPECT_THAT(check().examples, IsEmpty());
  stray.findings[0].where = "firewall>ids";
  EXPECT_EQ(check().violations, twice);
}

TEST_F(CheckerTest, WantsADropAmongCopiesToldOnceHoweverLate) {
  for (const uint32_t packet : {151, 251, 351}) {
    truth_.packets[packet].has_copies = true;
    doubt(packet, Reason::kIdenticalCopies);
  }
  befall(251, Fate::kDropped, 2);
  EXPECT_EQ(check().violations, (Counts{{"finding_missed", 1}}));

  Verdict stray{.log = 1,
                .flow = kStrayFlow,
                .first_time = kStart + 151 * kGap,
                .last_time = kStart + 351 * kGap,
                .outcome = Outcome::kTampered,
                .findings = {{Kind::kDrop, 1, "ids>dpi", connection_of(251)}}};
  verdicts_.push_back(stray);
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.oddities, (Counts{{"told_late", 1}, {"told_outside_its_block", 1}}));

  ++stray.block;
  verdicts_.push_back(stray);
  EXPECT_EQ(check().violations, (Counts{{"told_twice", 1}}));
}

TEST_F(CheckerTest, CatchesADropChargedToTheNextBlock) {
  befall(199, Fate::kDropped, 2);
  verdict_of(201).outcome = Outcome::kTampered;
  verdict_of(201).findings.push_back({Kind::kDrop, 1, "ids>dpi", connection_of(199)});
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}, {"false_tampered", 1}}));
}

TEST_F(CheckerTest, CatchesAWrongKindHopOrConnection) {
  for (const uint32_t packet : {101, 201, 301}) befall(packet, Fate::kDropped, 2);
  accuse(101, Kind::kModify, "ids>dpi");
  accuse(201, Kind::kDrop, "dpi>exit");
  accuse(303, Kind::kDrop, "ids>dpi");
  EXPECT_EQ(check().violations, (Counts{{"finding_missed", 3}, {"wrong_finding", 3}}));

  for (const uint32_t packet : {101, 201}) verdict_of(packet).findings[0].others = {{Kind::kDrop, "ids>dpi"}};
  EXPECT_EQ(check().violations, (Counts{{"finding_missed", 1}, {"wrong_finding", 1}}));
}

TEST_F(CheckerTest, LetsNoListedKindTakeThePacketThatAnotherFindingStates) {
  befall(210, Change::kModified, 2);
  befall(250, Fate::kDropped, 2);
  accuse(250, Kind::kDrop, "ids>dpi");
  verdict_of(250).findings[0].others = {{Kind::kModify, "ids>dpi"}};
  accuse(210, Kind::kModify, "ids>dpi");
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(CheckerTest, TakesADropAndAnInjectionOnOneLinkForAModification) {
  befall(250, Fate::kDropped, 3);
  inject_near(250);
  accuse(250, Kind::kModify, "dpi>exit");
  EXPECT_THAT(check().examples, IsEmpty());
  EXPECT_EQ(check().reported, (Counts{{"drop", 1}, {"inject", 1}}));
  verdict_of(250).findings[0].others = {{Kind::kDrop, "dpi>exit"}, {Kind::kInject, "dpi>exit"}};
  EXPECT_THAT(check().examples, IsEmpty());

  for (const Kind kind : {Kind::kDrop, Kind::kInject}) {
    verdict_of(250).findings = {{Kind::kModify, 1, "dpi>exit", connection_of(250)}};
    accuse(250, kind, "dpi>exit");
    EXPECT_GT(check().wrong(), 0) << "one half is told twice";
  }
}

TEST_F(CheckerTest, TakesAFindingInAnUntouchedBlockOnlyIfItsRangeHoldsTheTrueOne) {
  befall(150, Fate::kDropped, 2);
  verdict_of(150).outcome = Outcome::kUnverifiable;
  verdict_of(150).reason = Reason::kIdenticalCopies;
  accuse(250, Kind::kDrop, "ids>dpi");
  EXPECT_THAT(check().violations, Contains(Key("false_tampered")));

  verdict_of(250).blocks_before = 1;
  EXPECT_THAT(check().examples, IsEmpty());
  EXPECT_EQ(check().reported, (Counts{{"drop", 1}}));

  accuse(150, Kind::kDrop, "ids>dpi");
  EXPECT_EQ(check().violations, (Counts{{"told_twice", 1}}));
}

TEST_F(CheckerTest, CatchesACleanBlockInAFindingsRange) {
  befall(250, Fate::kDropped, 2);
  accuse(250, Kind::kDrop, "ids>dpi");
  verdict_of(250).blocks_before = verdict_of(250).blocks_after = 1;
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 2}}));
}

TEST_F(CheckerTest, AllowsACleanBlockInsideARangeUnlessItHoldsTheHarmedPacket) {
  verdict_of(150).outcome = verdict_of(550).outcome = Outcome::kUnverifiable;
  accuse(350, Kind::kDrop, "ids>dpi");
  verdict_of(350).blocks_before = verdict_of(350).blocks_after = 2;
  befall(150, Fate::kDropped, 2);
  EXPECT_THAT(check().examples, IsEmpty());

  befall(150, Fate::kDelivered);
  befall(250, Fate::kDropped, 2);
  EXPECT_THAT(check().violations, Contains(Key("false_clean")));
}

// A witness's restart leaves such strays. The pool's verdict is judged later, as it waits for the call's.
TEST_F(CheckerTest, LetsNoVagueFindingTakeAnInjectionThatALaterVerdictNames) {
  befall(351, Change::kModified, 3);
  verdict_of(351).outcome = Outcome::kUnverifiable;
  Verdict stray = verdict_of(351);
  stray.flow = kStrayFlow;
  stray.block = 0;
  stray.outcome = Outcome::kTampered;
  stray.findings = {{Kind::kModify, 1, "dpi>exit", std::nullopt, {{Kind::kInject, "dpi>exit"}}}};
  inject_near(551);
  accuse(551, Kind::kInject, "dpi>exit");
  verdicts_.insert(verdicts_.begin() + place_of(401), stray);
  EXPECT_THAT(check().examples, IsEmpty());
  EXPECT_EQ(check().reported, (Counts{{"inject", 1}, {"modify", 1}}));

  befall(351, Fate::kDelivered);
  EXPECT_EQ(check().violations, (Counts{{"told_twice", 1}}));
}

TEST_F(CheckerTest, MovesAnEventOnToMakeRoomForOneThatFitsOnlyItsFinding) {
  befall(150, Change::kModified, 3);
  verdict_of(150).outcome = Outcome::kUnverifiable;
  inject_near(250);
  Verdict stray = verdict_of(250);
  stray.flow = kStrayFlow;
  stray.block = 0;
  stray.outcome = Outcome::kTampered;
  stray.findings = {{Kind::kInject, 1, "dpi>exit", connection_of(0), {{Kind::kModify, "dpi>exit"}}},
                    {Kind::kInject, 1, "dpi>exit", connection_of(0), {{Kind::kDrop, "dpi>exit"}}}};
  verdicts_.insert(verdicts_.begin() + place_of(401), stray);
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(CheckerTest, LetsNoStraysListedKindTakeThePacketThatTheNextStrayStates) {
  inject_near(150);
  befall(250, Change::kModified, 3);
  verdict_of(150).outcome = verdict_of(250).outcome = Outcome::kUnverifiable;
  std::vector strays{verdict_of(150), verdict_of(250)};
  for (const size_t index : {0, 1}) {
    strays[index].flow = kStrayFlow;
    strays[index].block = index;
    strays[index].packets = 0;
    strays[index].outcome = Outcome::kTampered;
  }
  strays[0].findings = {{Kind::kInject, 1, "dpi>exit", connection_of(0), {{Kind::kModify, "dpi>exit"}}}};
  strays[1].findings = {{Kind::kModify, 1, "dpi>exit", connection_of(0)}};
  verdicts_.insert(verdicts_.begin() + place_of(301), strays.begin(), strays.end());
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(CheckerTest, KeepsAVagueFindingUntilItsInjectionIsSettled) {
  inject_near(250);
  accuse(250, Kind::kInject, "dpi>exit");
  verdict_of(250).findings[0].others = {{Kind::kDrop, "dpi>exit"}};
  const Nanos later = kStart + 50 * kSecond;
  truth_.packets.push_back({later, later, connection_id(connection_of(kPackets + 1)), kPackets});
  verdicts_.push_back({.log = 1,
                       .block = 40,
                       .packets = 1,
                       .first_time = later,
                       .last_time = later,
                       .outcome = Outcome::kClean});
  EXPECT_THAT(check(300 * kMillisecond, true).examples, IsEmpty());
}

TEST_F(CheckerTest, LetsFlowsGoOnAfterTheRecordOfAGapButSkipNothingMore) {
  const Verdict record{.log = 1,
                       .first_time = kStart,
                       .last_time = kStart + 299 * kGap,
                       .reason = Reason::kTapBlind,
                       .open_ended = true};
  befall(550, Fate::kDropped, 2);
  accuse(550, Kind::kDrop, "ids>dpi");
  verdict_of(300).connection = verdict_of(400).connection = connection_of(0);
  verdicts_.erase(verdicts_.begin(), verdicts_.begin() + place_of(301));
  verdicts_.insert(verdicts_.begin(), record);
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.timely, kPackets - 300);

  // The call's first block after the gap. Its number may leap, but its packets are outside the record.
  verdicts_.erase(verdicts_.begin() + 2);
  EXPECT_THAT(check().violations, Contains(Key("block_skipped")));
  verdicts_.erase(verdicts_.begin() + 20);
  EXPECT_THAT(check().violations, Contains(Key("block_order")));
}

TEST(BlockOrder, LetsOnlyAFlowThatMayHaveLivedInAGapSkipNumbers) {
  BlockOrder order;
  ASSERT_TRUE(order.add({.log = 1, .last_time = kStart, .reason = Reason::kTapBlind, .open_ended = true}));
  const auto takes = [&](LogId log, uint64_t flow, Nanos after, bool named = true) {
    Verdict verdict{.log = log, .flow = flow, .block = 3, .first_time = kStart + after};
    if (named) verdict.connection = connection_of(0);
    return static_cast<bool>(order.add(verdict));
  };
  EXPECT_TRUE(takes(1, 5, 10 * kSecond));
  EXPECT_FALSE(takes(1, 6, 20 * kSecond));
  EXPECT_FALSE(takes(2, 5, 0));
  EXPECT_FALSE(takes(1, 7, 10 * kSecond, false));
}

TEST_F(CheckerTest, EachPacketThatATapLostOrCountedExcusesOneDropAtMost) {
  for (const uint32_t packet : {250, 254, 258}) befall(packet, Fate::kDropped, 2);
  befall(252, Fate::kLostByTap, 2);
  verdict_of(250).outcome = Outcome::kUnverifiable;
  verdict_of(250).reason = Reason::kTapOverflow;
  counted_.emplace();
  EXPECT_EQ(check().violations, (Counts{{"finding_missed", 2}}));
  counted_->add(kStart, kStart + 2 * kSecond, 1);
  counted_->add(kStart + 2 * kSecond, kForever, 100);
  EXPECT_EQ(check().violations, (Counts{{"finding_missed", 1}}));
}

TEST_F(CheckerTest, TakesADropOfTheLabsOwnPacketOnlyWhereTheLabHeldIt) {
  const Nanos time = kStart + 251 * kGap;
  truth_.injections.push_back({time, connection_of(251), 0, true});
  verdicts_.insert(
      verdicts_.begin() + place_of(1000),
      {.log = 1,
       .flow = kStrayFlow,
       .packets = 1,
       .first_time = time,
       .last_time = time,
       .outcome = Outcome::kTampered,
       .findings = {
           {Kind::kDrop, 1, "ids>dpi", connection_of(251)},
           {Kind::kInject, 1, "tagger>firewall", connection_of(251), {{Kind::kModify, "tagger>firewall"}}}}});
  EXPECT_EQ(check().violations, (Counts{{"false_tampered", 1}}));
  truth_.injections[0].slips = {{kPackets, only(link_stage(1)), time + 4 * kSecond}};
  EXPECT_EQ(check().violations, (Counts{{"false_tampered", 1}}));
  truth_.injections[0].slips[0].where = only(link_stage(2));
  EXPECT_THAT(check().examples, IsEmpty());
}

class OverloadedLabTest : public CheckerTest {
 protected:
  static constexpr Nanos kTime = kStart + 251 * kGap;

  // The first link's socket overflows with a packet of this one's connection.
  void lose_unseen(uint32_t packet) {
    const uint32_t serial = kPackets + packet;
    truth_.unseen.push_back({kTime, 0, connection_id(connection_of(packet)), serial, Fate::kLostByLab});
    truth_.slips.push_back({serial, only(link_stage(0)), kTime});
  }

  Verdict& tell_as_stray(std::vector<Finding> findings) {
    return *verdicts_.insert(verdicts_.begin() + place_of(1000), {.log = 1,
                                                                  .flow = kStrayFlow,
                                                                  .packets = 1,
                                                                  .first_time = kTime,
                                                                  .last_time = kTime,
                                                                  .outcome = Outcome::kTampered,
                                                                  .findings = std::move(findings)});
  }

  static Finding injection() {
    return {Kind::kInject, 1, "tagger>firewall", connection_of(251), {{Kind::kDrop, "tagger>firewall"}}};
  }
};

TEST_F(OverloadedLabTest, APacketLostOnTheFirstLinkTakesNoFindingFromAnInjection) {
  truth_.injections.push_back({kTime, connection_of(251), 0, true});
  tell_as_stray({injection()});
  for (const uint32_t packet : {253, 251}) {
    lose_unseen(packet);
    const Tally tally = check();
    EXPECT_THAT(tally.examples, IsEmpty());
    EXPECT_EQ(tally.reported, (Counts{{"inject", 1}}));
  }
}

TEST_F(OverloadedLabTest, APacketLostFurtherOnTakesNoFindingFromAnInjection) {
  lose(250, link_stage(3));
  accuse(250, Kind::kModify, "dpi>exit");
  verdict_of(250).findings[0].others = {{Kind::kDrop, "dpi>exit"}, {Kind::kInject, "dpi>exit"}};
  EXPECT_THAT(check().examples, IsEmpty());
  inject_near(250);
  EXPECT_THAT(check().examples, IsEmpty());
  EXPECT_EQ(check().reported, (Counts{{"inject", 1}}));
}

TEST_F(OverloadedLabTest, APacketLostOnTheFirstLinkExplainsADropOnlyInItsConnection) {
  Verdict& stray = tell_as_stray({});
  for (const Finding& finding :
       {Finding{Kind::kDrop, 1, "tagger>firewall", connection_of(251)}, injection()}) {
    stray.findings = {finding};
    truth_.unseen.clear();
    truth_.slips.clear();
    lose_unseen(253);
    EXPECT_EQ(check().violations, (Counts{{"false_tampered", 1}}));
    lose_unseen(251);
    EXPECT_THAT(check().examples, IsEmpty());
  }
}

TEST_F(OverloadedLabTest, TakesOneDropOfTheLabsOwnPacketWhereTheLabLostIt) {
  truth_.injections.push_back({kTime, connection_of(251), 0, false});
  Verdict& stray = tell_as_stray(
      {injection(), {Kind::kDrop, 1, "firewall>ids", connection_of(251), {{Kind::kModify, "firewall>ids"}}}});
  const Counts accused{{"false_tampered", 1}};
  EXPECT_EQ(check().violations, accused) << "a tap lost it";
  truth_.injections[0].slips = {{kPackets, only(link_stage(2)), kTime}};
  EXPECT_EQ(check().violations, accused) << "it got further";
  truth_.injections[0].slips[0].where = only(link_stage(1));
  EXPECT_THAT(check().examples, IsEmpty());
  stray.findings[1].packets = 2;
  EXPECT_EQ(check().violations, (Counts{{"told_twice", 1}}));
}

TEST_F(CheckerTest, ANamelessFindingLeavesAStrayThePacketThatItNames) {
  for (const uint32_t packet : {251, 255}) befall(packet, Change::kModified, 0);
  accuse(251, Kind::kDrop, "tagger>firewall");
  verdict_of(251).findings[0].connection.reset();
  verdict_of(251).findings[0].others = {{Kind::kModify, "tagger>firewall"}};
  Verdict stray = verdict_of(251);
  stray.flow = kStrayFlow;
  stray.block = 0;
  stray.findings[0].connection = connection_of(251);
  verdicts_.insert(verdicts_.begin() + place_of(251), stray);
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(CheckerTest, AFindingAtAnotherHopIsWrongThoughTheLabLostSightOfAnotherConnection) {
  befall(251, Fate::kDropped, 2);
  accuse(251, Kind::kDrop, "dpi>exit");
  lose(350, sink_stage(3));
  EXPECT_EQ(check().violations, (Counts{{"finding_missed", 1}, {"wrong_finding", 1}}));
}

class UnloggedCheckerTest : public CheckerTest {
 protected:
  // The tagger misses packets 1090 to 1199: the ends of two blocks, and two whole ones.
  UnloggedCheckerTest() {
    verdicts_.erase(verdicts_.begin() + place_of(1101), verdicts_.begin() + place_of(1201));
    for (size_t place = place_of(1101); place < verdicts_.size(); ++place) --verdicts_[place].block;
    for (const uint32_t packet : {1000, 1001}) verdict_of(packet).packets -= 5;
    verdicts_.insert(verdicts_.begin() + place_of(1101), {.log = 1,
                                                          .flow = kStrayFlow,
                                                          .first_time = kStart + 1090 * kGap,
                                                          .last_time = kStart + 1199 * kGap,
                                                          .reason = Reason::kTapOverflow,
                                                          .where = "tagger"});
  }

  Verdict& record() { return verdicts_[place_of(1101)]; }
};

TEST_F(UnloggedCheckerTest, TakesARecordForWhatPassedTheTaggerUnlogged) {
  befall(1150, Fate::kDropped);
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.timely, kPackets - 200 + 45);  // A block that lacks some packets counts for its own.
}

TEST_F(UnloggedCheckerTest, AStrayMayTellOfAPacketThatPassedUnlogged) {
  befall(1150, Fate::kDropped, 1);
  Verdict stray = record();
  stray.block = stray.packets = 1;
  stray.outcome = Outcome::kTampered;
  stray.findings = {{Kind::kDrop, 1, "firewall>ids", connection_of(1150)}};
  verdicts_.insert(verdicts_.begin() + place_of(1101) + 1, stray);
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.reported, (Counts{{"drop", 1}}));
}

TEST_F(UnloggedCheckerTest, ARecordStandsForNoPacketOutsideItsTime) {
  record().last_time -= 10 * kGap;
  EXPECT_EQ(check().violations, (Counts{{"block_skipped", 10}}));
  record().last_time += 10 * kGap;
  record().first_time += 2 * kGap;
  verdict_of(1000).packets -= 2;
  EXPECT_THAT(check().violations, Contains(Key("packet_count")));
}

TEST_F(UnloggedCheckerTest, N1280_TheTaggerMayHaveSeenAPacketAtAnyTimeUntilTheLabReadIt) {
  truth_.packets[1150].departed -= kMillisecond / 2;
  for (const uint32_t packet : {1000, 1001}) verdict_of(packet).packets += 5;
  Verdict later = record();
  record().last_time = kStart + 1149 * kGap;
  later.block = 1;
  later.first_time = kStart + 1150 * kGap;
  verdicts_.insert(verdicts_.begin() + place_of(1101) + 1, later);
  EXPECT_EQ(check().violations, (Counts{{"block_skipped", 1}}));

  truth_.unread_us.resize(kPackets);
  truth_.unread_us[1150] = 500;
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(UnloggedCheckerTest, AnotherTapsRecordStandsForNone) {
  record().where = "exit";
  EXPECT_THAT(check().violations, Contains(Key("block_skipped")));
}

TEST_F(UnloggedCheckerTest, ARecordExcusesNoTamperingInABlockThatHasAllItsPackets) {
  record().last_time += 50 * kGap;
  befall(1220, Fate::kDropped);
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}}));
}

TEST_F(UnloggedCheckerTest, ARecordLetsNoOtherBlockOfTheFlowTellOfAPacketInABlockThatHasAll) {
  record().last_time += 50 * kGap;
  befall(1220, Fate::kDropped, 2);
  const auto block_at = [&](uint32_t packet) -> Verdict& { return verdicts_[place_of(packet) - 1]; };
  block_at(1220).outcome = Outcome::kUnverifiable;
  block_at(1220).reason = Reason::kTapOverflow;
  EXPECT_THAT(check().examples, IsEmpty());

  block_at(1520).outcome = Outcome::kTampered;
  block_at(1520).findings = {{Kind::kDrop, 1, "ids>dpi", connection_of(1220)}};
  EXPECT_THAT(check().violations, Contains(Key("false_tampered")));
}

// The next block's first packets were sent so early that they may be in this one. They seem to leave room.
TEST_F(CheckerTest, ARecordExcusesNoTamperingIfTheChainsBlocksHoldEveryPacket) {
  for (const uint32_t packet : {1200, 1201, 1202}) truth_.packets[packet].sent = kStart + 1197 * kGap;
  truth_.packets[1199].sent = kStart + 1197 * kGap;
  verdicts_.insert(verdicts_.begin() + place_of(1201), {.log = 1,
                                                        .flow = kStrayFlow,
                                                        .first_time = kStart + 1150 * kGap,
                                                        .last_time = kStart + 1150 * kGap,
                                                        .reason = Reason::kTapOverflow,
                                                        .where = "tagger"});
  EXPECT_THAT(check().examples, IsEmpty());
  befall(1150, Fate::kDropped);
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}}));
}

// A block's first and last packets are never surely in it, so its count fits with one fewer.
TEST_F(CheckerTest, G6_APacketInARecordsTimeMayBeInNoBlockIfThatBlocksCountLeavesRoom) {
  Verdict& block = verdict_of(1100);
  --block.packets;
  Verdict record = block;
  record.flow = kStrayFlow;
  record.block = record.packets = 0;
  record.first_time = record.last_time = kStart + 1150 * kGap;
  record.outcome = Outcome::kUnverifiable;
  record.reason = Reason::kTapOverflow;
  record.where = "tagger";
  verdicts_.insert(verdicts_.begin() + place_of(1201), record);
  for (const Fate fate : {Fate::kDropped, Fate::kBlocked}) {
    befall(1150, fate);
    EXPECT_THAT(check().examples, IsEmpty());
  }

  verdicts_[place_of(1201)].last_time += 2 * kGap;
  befall(1152, Fate::kBlocked);
  EXPECT_EQ(check().violations, (Counts{{"policy_count", 1}})) << "there is room for only one";
  for (const uint32_t packet : {1150, 1152}) befall(packet, Fate::kDropped);
  EXPECT_THAT(check().violations, Contains(Key("false_clean")));
}

TEST_F(CheckerTest, CatchesACleanBlockThatCountsAPacketWhichTheFirstLinkLost) {
  const Nanos sent = kStart + 250 * kGap;
  truth_.unseen.push_back({sent, 0, connection_id(connection_of(250)), kPackets, Fate::kLostByLab});
  ++verdict_of(250).packets;
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 1}}));
  doubt(250);
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(CheckerTest, LetsALapseExcuseADropOnlyWhenATapMissedAPacket) {
  befall(250, Fate::kDropped, 2);
  verdict_of(250).outcome = Outcome::kUnverifiable;
  verdict_of(250).reason = Reason::kTapOverflow;
  counted_.emplace();
  EXPECT_EQ(check().violations, (Counts{{"finding_missed", 1}}));
  befall(252, Fate::kLostByTap, 2);
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(CheckerTest, CatchesASkippedBlock) {
  verdicts_.erase(verdicts_.begin() + place_of(201));
  EXPECT_THAT(check().violations, Contains(Key("block_order")));
}

TEST_F(CheckerTest, CatchesAMissingLastBlock) {
  verdicts_.erase(verdicts_.begin() + place_of(kPackets - 1));
  EXPECT_EQ(check().violations, (Counts{{"block_skipped", kRoundPackets / 2}}));
}

TEST_F(CheckerTest, CatchesARepeatedBlock) {
  verdicts_.insert(verdicts_.begin() + place_of(200), Verdict(verdict_of(200)));
  EXPECT_EQ(check().violations, (Counts{{"block_order", 1}}));
}

TEST_F(CheckerTest, CatchesAPacketCountThatIsOffByOne) {
  ++verdict_of(200).packets;
  EXPECT_THAT(check().violations, Contains(Key("packet_count")));
  verdict_of(200).packets -= 2;
  EXPECT_THAT(check().violations, Contains(Key("packet_count")));
}

TEST_F(CheckerTest, AllowsOnlyAPacketWithTheSameTagInAnothersFlow) {
  ids_ = ConnectionIds(*cw::Key::from_bytes(std::string(cw::Key::kSize, 'k')));
  for (uint32_t i = 0; i < kPackets; ++i) truth_.packets[i].connection = ids_.of(connection_of(i));
  ++verdict_of(250).packets;
  --verdict_of(251).packets;
  EXPECT_THAT(check().violations, Contains(Key("packet_count")));

  truth_.packets[251].connection = ids_.of(connection_of(250)) ^ uint64_t { 1 } << 40;
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.shared_tags, 1);
}

TEST_F(CheckerTest, N2923_LetsAFlowNameNoConnectionOnlyIfTwoShareItsFirstBlock) {
  ids_ = ConnectionIds(*cw::Key::from_bytes(std::string(cw::Key::kSize, 'k')));
  for (uint32_t i = 0; i < kPackets; ++i) truth_.packets[i].connection = ids_.of(connection_of(i));
  // Such a block ends its flow, so the call goes on in another.
  for (Verdict& verdict : verdicts_) {
    if (verdict.flow == kCallFlow && verdict.block > 0) ++verdict.flow, --verdict.block;
  }
  verdict_of(kRoundPackets).connection = std::exchange(verdict_of(0).connection, std::nullopt);
  EXPECT_THAT(check().violations, Contains(Key("block_order")));

  truth_.packets[51].connection = ids_.of(connection_of(0)) ^ uint64_t { 1 } << 40;
  --verdict_of(51).packets;
  EXPECT_THAT(check().violations, Contains(Key("packet_count")));
  ++verdict_of(0).packets;
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(CheckerTest, GivesAFindingToARealDropBeforeAPacketThatARemoteFirewallMayHaveBlocked) {
  befall(210, Fate::kBlocked);
  truth_.slips.push_back({210, stages_between(0, 1), kStart});
  verdict_of(210).policy_drops = 1;
  befall(250, Fate::kDropped);
  accuse(250, Kind::kDrop, "tagger>firewall");
  EXPECT_EQ(check().reported, (Counts{{"drop", 1}}));
}

// The tagger is so far behind that times do not tell blocks apart, and the verifier so slow that a pool's
// verdict comes seconds before that of the call beside it.
TEST_F(CheckerTest, LetsNoNamelessFindingTakeAPacketThatALaterVerdictNames) {
  for (PacketTruth& packet : truth_.packets) packet.sent -= 400 * kMillisecond;
  lose(210, link_stage(2));
  accuse(210, Kind::kDrop, "ids>dpi");
  lose(251, link_stage(2));
  verdict_of(251).outcome = Outcome::kTampered;
  verdict_of(251).findings.push_back({Kind::kDrop, 1, "ids>dpi"});
  late_from_ = place_of(210);
  EXPECT_THAT(check(300 * kMillisecond, true).examples, IsEmpty());
}

TEST_F(CheckerTest, CatchesWrongPolicyCounts) {
  befall(150, Fate::kBlocked);
  verdict_of(351).policy_drops = 1;
  verdict_of(551).policy_sends = 1;
  EXPECT_EQ(check().violations, (Counts{{"policy_count", 3}}));
}

TEST_F(CheckerTest, CatchesAConnectionOutOfOrder) {
  std::swap(truth_.packets[10].serial, truth_.packets[12].serial);
  EXPECT_EQ(check().violations, (Counts{{"connection_reordered", 1}}));
}

// The sender changes CPU in a spell, and the new CPU's queue opens first.
TEST_F(CheckerTest, N1685_CountsABlocksLastPacketThatOtherConnectionsOvertookAndNoMore) {
  const auto overtake = [&](uint32_t packet, uint32_t by) {
    const auto late = truth_.packets.begin() + packet;
    late->departed = late[by].departed + kMicrosecond;
    std::rotate(late, late + 1, late + 1 + by);
  };
  overtake(198, 1);  // The call's.
  overtake(399, 3);  // The pool's.
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.timely, kPackets);

  // The sum of all counts stays right.
  const std::vector<Verdict> right = verdicts_;
  for (const auto& [from, to] : {std::pair(298, 198), {198, 298}, {499, 399}}) {
    verdicts_ = right;
    --verdict_of(from).packets;
    ++verdict_of(to).packets;
    EXPECT_EQ(check().violations, (Counts{{"packet_count", 1}})) << to;
  }

  verdicts_ = right;
  verdict_of(198).last_time -= kMillisecond + 2 * kClockSlack;
  EXPECT_THAT(check().violations, Contains(Key("packet_count"))) << "it ends before that packet was sent";
}

TEST_F(CheckerTest, N1685_ABlocksLastPacketThatItsOwnConnectionOvertookIsOnlyOutOfOrder) {
  const auto late = truth_.packets.begin() + 198;
  late->departed = late[2].departed + kMicrosecond;
  std::rotate(late, late + 1, late + 3);
  EXPECT_EQ(check().violations, (Counts{{"connection_reordered", 1}}));
}

TEST_F(CheckerTest, CatchesStaleDataShownAsCurrent) {
  EXPECT_THAT(check(4 * kSecond).violations, Contains(Key("stale_read")));
}

TEST_F(CheckerTest, KeepsAPacketThatFitsTwoBlocksUntilTheSecondIsRead) {
  truth_.packets = {{kStart, kStart + kMillisecond, connection_id(connection_of(1)), 0},
                    {kStart, kStart + 3 * kMillisecond, connection_id(connection_of(3)), 1}};
  verdicts_.clear();
  for (const uint32_t block : {0, 1}) {
    const Nanos left = kStart + (1 + 2 * block) * kMillisecond;
    verdicts_.push_back({.log = 1,
                         .flow = kPoolFlow,
                         .block = block,
                         .packets = 1,
                         .first_time = left,
                         .last_time = left,
                         .outcome = Outcome::kClean});
  }
  late_from_ = 1;
  EXPECT_EQ(check(300 * kMillisecond, true).violations, Counts());
}

TEST_F(CheckerTest, GivesLateVerdictsNoCoverage) {
  const Tally tally = check(4 * kSecond, true);
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.timely, 0);
  EXPECT_EQ(tally.behind.count(), 1);
}

TEST_F(CheckerTest, TakesAnOpenEndedRecordForTheRestOfALog) {
  verdicts_.resize(place_of(3901));
  verdicts_.push_back({.log = 1, .block = 39, .last_time = kStart + kPackets * kGap, .open_ended = true});
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.timely, 3900);

  verdicts_.back().first_time = kStart + 3910 * kGap;
  EXPECT_EQ(check().violations, (Counts{{"block_skipped", 10}}));
}

std::pair<Connection, Connection> colliding(const cw::Key& key) {
  const packet::TagHash tag_of(key);
  std::unordered_map<Tag, Connection> seen;
  for (uint32_t number = 0;; ++number) {
    const Connection connection{.src_port = static_cast<uint16_t>(number),
                                .dest_port = static_cast<uint16_t>(number >> 16),
                                .proto = 17,
                                .family = 4};
    const auto [entry, fresh] = seen.emplace(tag_of(connection), connection);
    if (!fresh) return std::pair(entry->second, connection);
  }
}

// The checker finds a block's packets by these numbers.
TEST(ConnectionIds, ConnectionsThatSharedATagKeepTheirNumbersOverANewKey) {
  const cw::Key first = cw::Key{}.derive("first");
  const auto [one, other] = colliding(first);
  const ConnectionIds ids(first);
  const std::array before{ids.of(one), ids.of(other)};
  EXPECT_EQ((before[0] ^ before[1]) & ids.flow_mask(), 0);
  ids.follow(cw::Key{}.derive("second"));
  EXPECT_EQ((std::array{ids.of(one), ids.of(other)}), before);
}

// Two calls take turns all along, and the key changes half way. The parameter is the half in which they share
// a tag, and so a flow.
class SharedTagTest : public CheckerTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr uint32_t kHalf = kPackets / 2;
  static constexpr uint32_t kShared = 0;
  static constexpr uint32_t kApart = 1;

  SharedTagTest() {
    const std::array keys{cw::Key{}.derive("first"), cw::Key{}.derive("second")};
    std::tie(calls_[0], calls_[1]) = colliding(keys.at(GetParam()));
    ids_ = ConnectionIds(keys[0]);
    for (uint32_t i = 0; i < kPackets; ++i) {
      ids_.follow(keys.at(i / kHalf));
      truth_.packets[i].connection = ids_.of(calls_.at(i % 2));
      if (i % kRoundPackets > 1) continue;
      Verdict& verdict = verdict_of(i);
      verdict.log = 1 + i / kHalf;
      verdict.flow = kFirstOwnFlow + i % 2;
      verdict.block = i % kHalf / kRoundPackets;
      verdict.connection = calls_.at(i % 2);
      if (i / kHalf != GetParam() || i % 2 == 0) continue;
      verdict_of(i - 1).packets += std::exchange(verdict.packets, 0);
      verdict_of(i - 1).last_time = verdict.last_time;
    }
    std::erase_if(verdicts_, [](const Verdict& verdict) { return verdict.packets == 0; });
  }

  // A packet of the second call, and its block.
  uint32_t packet_in(uint32_t half) const { return (GetParam() ^ half) * kHalf + 551; }
  Verdict& block_in(uint32_t half) {
    return *std::ranges::find_if(verdicts_, [&](const Verdict& verdict) {
      return verdict.last_time >= kStart + packet_in(half) * kGap && verdict.flow == kFirstOwnFlow + half;
    });
  }

  std::array<Connection, 2> calls_;
};

INSTANTIATE_TEST_SUITE_P(Keys, SharedTagTest, testing::Values(0, 1));

TEST_P(SharedTagTest, RightVerdictsPass) {
  for (const uint32_t half : {kShared, kApart}) {
    befall(packet_in(half), Fate::kDropped);
    block_in(half).outcome = Outcome::kTampered;
    block_in(half).findings = {{Kind::kDrop, 1, "tagger>firewall", calls_[1]}};
  }
  const Tally tally = check();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.reported, (Counts{{"drop", 2}}));
}

TEST_P(SharedTagTest, AFalseCleanIsCaughtUnderEitherKey) {
  for (const uint32_t half : {kShared, kApart}) befall(packet_in(half), Fate::kDropped);
  EXPECT_EQ(check().violations, (Counts{{"false_clean", 2}}));
}

TEST_P(SharedTagTest, ABlockThatLacksAPacketIsCaught) {
  for (const uint32_t half : {kShared, kApart}) {
    --block_in(half).packets;
    EXPECT_THAT(check().violations, Contains(Key("packet_count")));
    ++block_in(half).packets;
  }
}

TEST(Tally, KeepsEachSecondsSlowestVerdictAndAddsUpTheRest) {
  Tally first;
  Tally second;
  first.add_delay(0, 900 * kMillisecond, false);
  first.add_behind(-kSecond, kSecond + 1);
  second.add_delay(0, 400 * kMillisecond, false);
  second.add_delay(2 * kSecond, 3 * kSecond, true);
  second.add_behind(kSecond, 3 * kSecond);
  nlohmann::json total = first;
  add_up(total, second);
  const Tally sum = total;
  EXPECT_EQ(sum.most_delay_ms_by_second, (std::vector<uint64_t>{900, 0, 3000}));
  EXPECT_EQ(sum.late_by_second, (std::vector<uint64_t>{0, 0, 1}));
  EXPECT_EQ(sum.behind_by_second, (std::vector<uint64_t>{1, 2, 1}));
}

TEST(Tally, FiguresOutsideAFaultLeaveOutItsMarginsAndNoMore) {
  Tally tally;
  for (int second = 0; second < 40; ++second) {
    const bool harmed = second >= 5 && second < 26;
    tally.add_packet(second * kSecond, !harmed);
    tally.add_delay(second * kSecond, kSecond, harmed);
    ++tally.offered;
    tally.timely += !harmed;
  }
  const auto figures = figures_outside({{10, 16}}, tally);
  EXPECT_EQ(figures["seconds"], 20);
  EXPECT_EQ(figures["timely_coverage"], 0.95);
  EXPECT_EQ(figures["verdicts_within_2s"], 0.95);
  EXPECT_EQ(figures_outside({{9, 9}, {10, 16}}, tally)["timely_coverage"], 1);
}

TEST(Tally, ACommonViolationLeavesRoomForARareOnesExample) {
  nlohmann::json total;
  for (int host = 0; host < 100; ++host) {
    Tally part;
    part.violation(host == 99 ? "false_clean" : "block_skipped", "here");
    add_up(total, part);
  }
  EXPECT_THAT(total.get<Tally>().examples,
              testing::AllOf(testing::SizeIs(5), testing::Contains("false_clean: here")));
}

TEST(Tally, MergesThroughJson) {
  Tally first{.offered = 3, .reported = {{"drop", 1}}};
  Tally second{.offered = 4, .reported = {{"drop", 2}, {"inject", 1}}};
  first.verdict_delay.add(kMillisecond);
  second.verdict_delay.add(kSecond);
  second.violation("false_clean", "here");
  nlohmann::json total = first;
  add_up(total, second);
  const Tally sum = total;
  EXPECT_EQ(sum.offered, 7);
  EXPECT_EQ(sum.reported, (Counts{{"drop", 3}, {"inject", 1}}));
  EXPECT_NEAR(sum.verdict_delay.quantile(0.5), kMillisecond, 0.04 * kMillisecond);
  EXPECT_NEAR(sum.verdict_delay.quantile(1), kSecond, 0.04 * kSecond);
  EXPECT_EQ(sum.examples, std::vector<std::string>{"false_clean: here"});
}

}  // namespace
}  // namespace cw::lab
