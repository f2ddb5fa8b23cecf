// The audit must pass right verdicts, and catch each wrong one planted among them.
#include <ranges>

#include "tests/verify/verdicts/expect.h"

namespace cw::lab::audit_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(Lookalikes, N2520_EndOnceAWitnessNoLongerHasNormalize) {
  Rig rig({.rate = 500});
  const auto sends_any = [&](Nanos time) {
    const size_t before = rig.history().packets.size();
    rig.run_traffic(time);
    const History history = rig.history();
    return std::ranges::any_of(history.packets | std::views::drop(before), &History::Packet::renumbered);
  };
  EXPECT_FALSE(sends_any(2 * kSecond));
  rig.path().set_tied(1);
  rig.path().note_permissions(rig.tap(1), kNormalize);
  rig.path().note_permissions(rig.tap(2), 0);
  rig.run_traffic(5 * kSecond);
  rig.path().note_permissions(rig.tap(1), 0);
  EXPECT_TRUE(sends_any(4 * kSecond));
  EXPECT_FALSE(sends_any(2 * kSecond));
}

// Two identical packets, 5 ms apart and each in a block of its own. The first is dropped.
class DroppedTwin : public testing::Test {
 protected:
  static constexpr Nanos kStart = 100 * kSecond;
  static constexpr Nanos kLater = kStart + 5 * kMillisecond;
  static constexpr const char* kLink = "firewall>ids";

  std::vector<std::string> wrong() const {
    return audit(history_, {.verdicts = verdicts_, .saved_at = std::vector(verdicts_.size(), saved_at_)})
        .wrong;
  }

  static void set(Verdict& verdict, Outcome outcome, Reason reason = Reason::kNone) {
    verdict = {.block = verdict.block,
               .packets = 1,
               .first_time = verdict.first_time,
               .last_time = verdict.last_time,
               .outcome = outcome,
               .reason = reason};
  }

  void excuse_both(Reason reason) {
    for (Verdict& verdict : verdicts_) set(verdict, Outcome::kUnverifiable, reason);
  }

  Finding& finding() { return verdicts_[1].findings[0]; }

  Nanos saved_at_ = kLater;
  History history_{
      .packets = {{.connection = kCall.connection(), .serial = 1, .departed = kStart, .last_seen = kStart},
                  {.connection = kCall.connection(), .serial = 1, .departed = kLater, .last_seen = kLater}},
      .acts = {{.where = kLink, .connection = kCall.connection(), .time = kStart, .from = 1, .to = 2}}};
  std::vector<Verdict> verdicts_{
      {.packets = 1, .first_time = kStart, .last_time = kStart, .reason = Reason::kIdenticalCopies},
      {.block = 1,
       .packets = 1,
       .first_time = kLater,
       .last_time = kLater,
       .outcome = Outcome::kTampered,
       .blocks_before = 1,
       .findings = {{Kind::kDrop, 1, kLink, kCall.connection()}}}};
};

TEST_F(DroppedTwin, MayBeToldInTheOtherBlockWithARange) { EXPECT_THAT(wrong(), IsEmpty()); }

TEST_F(DroppedTwin, MayNotBeToldThereWithout) {
  verdicts_[1].blocks_before = 0;
  EXPECT_THAT(wrong(), Contains(HasSubstr("false finding")));
}

TEST_F(DroppedTwin, KeepsItsOwnBlockFromBeingCleanOrIntact) {
  verdicts_[0].intact = true;
  EXPECT_THAT(wrong(), Contains(HasSubstr("copies missed:")));
  set(verdicts_[0], Outcome::kClean);
  EXPECT_THAT(wrong(), Contains(HasSubstr("copies missed:")));
}

TEST_F(DroppedTwin, KeepsEveryBlockInItsRangeFromBeingClean) {
  history_.acts[0].packet = 1;
  set(verdicts_[0], Outcome::kClean);
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("in a finding's range")));
}

TEST_F(DroppedTwin, IsToldOnce) {
  set(verdicts_[0], Outcome::kTampered);
  verdicts_[0].findings = verdicts_[1].findings;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("false finding")));
}

TEST_F(DroppedTwin, MayPassForItsAlteredCopyFurtherDownOnlyWhileItCanTurnUp) {
  history_.acts.push_back({Kind::kModify, "ids>dpi", kCall.connection(), kLater, 1, 0, 2, 3});
  std::swap(finding().packets, finding().sequels);
  for (const Kind half : {Kind::kDrop, Kind::kInject})
    verdicts_[1].findings.push_back({half, 1, "ids>dpi", kCall.connection(), {{Kind::kModify, "ids>dpi"}}});
  EXPECT_THAT(wrong(), IsEmpty());
  history_.acts[0].time -= 40 * kSecond;
  EXPECT_THAT(wrong(), Contains(HasSubstr("false finding")));
  history_.acts[0].time = kStart;
  std::swap(finding().packets, finding().sequels);
  EXPECT_THAT(wrong(), Contains(HasSubstr("false finding")));
}

TEST_F(DroppedTwin, NeedsItsKindAndHopStatedOrListed) {
  finding().where = "ids>dpi";
  EXPECT_THAT(wrong(), Contains(HasSubstr("false finding")));
  finding().others = {{Kind::kModify, kLink}};
  EXPECT_THAT(wrong(), Contains(HasSubstr("false finding")));
  finding().others.push_back({Kind::kDrop, kLink});
  EXPECT_THAT(wrong(), IsEmpty());
}

TEST_F(DroppedTwin, NeedsItsOwnConnectionNamed) {
  ++finding().connection->src_port;
  EXPECT_THAT(wrong(), Contains(HasSubstr("false finding")));
}

TEST_F(DroppedTwin, U46_IsNotExcusedByABlindnessOfAMinuteLater) {
  excuse_both(Reason::kTapBlind);
  history_.blindness = {{history_.acts[0].to, kStart + 59 * kSecond, kStart + 60 * kSecond}};
  EXPECT_THAT(wrong(), Contains(HasSubstr("missed with no excuse")));
  saved_at_ = kStart + 61 * kSecond;  // Unless the chain was so far behind.
  EXPECT_THAT(wrong(), IsEmpty());
}

TEST_F(DroppedTwin, N6502_MayBeInNoBlockIfARecordWithUnknownDatesStandsForItsLog) {
  verdicts_ = {{.first_time = kStart - 3 * kSecond,
                .last_time = kStart - 2 * kSecond,
                .reason = Reason::kTaggerRestarted}};
  verdicts_[0].open_ended = true;
  history_.blindness = {{0, kLater, kStart + kSecond, true}};
  EXPECT_THAT(wrong(), Contains(HasSubstr("has no verdict")));
  verdicts_[0].dates_unknown = true;
  EXPECT_THAT(wrong(), IsEmpty());
  history_.blindness = {{0, kStart, kStart + kMillisecond, true}};  // The second is in the tagger's last log.
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("packet 1 has no verdict")));
}

TEST_F(DroppedTwin, IsNotExcusedByHavingACopy) {
  excuse_both(Reason::kIdenticalCopies);
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
}

TEST_F(DroppedTwin, IsExcusedOnlyByALapseOfThatPlaceAndTimeWhoseCountBoundsLonePackets) {
  excuse_both(Reason::kTapOverflow);
  history_.allowances = {{3, kStart, kStart, 1}, {2, kStart - 5 * kSecond, kStart - 4 * kSecond, 1}};
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
  history_.allowances.push_back({2, kStart, kStart, 1});
  EXPECT_THAT(wrong(), IsEmpty());
  history_.acts.push_back(history_.acts[0]);
  history_.acts[1].packet = 1;
  EXPECT_THAT(wrong(), IsEmpty());
  ++history_.packets[1].serial;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
}

TEST_F(DroppedTwin, IsExcusedByAFailedSendOnlyOnItsLinkAndIfEitherHasCopies) {
  excuse_both(Reason::kTapOverflow);
  history_.packets[1].lost_by_tap = true;
  history_.allowances = {{.place = 2, .from = kLater, .to = kLater, .unsent = 1}};
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
  history_.allowances[0].place = 1;
  EXPECT_THAT(wrong(), IsEmpty());
  ++history_.packets[1].serial;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));

  // Or if an injection there can pass for the unsent packet, altered.
  history_.acts.push_back({Kind::kInject, kLink, kCall.connection(), kLater, History::kNoPacket, 0, 1, 2});
  EXPECT_THAT(wrong(), IsEmpty());
  ++history_.acts.back().connection.src_port;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
}

TEST_F(DroppedTwin, IfNoTwinPutsOnlyALookalikeInDoubt) {
  ++history_.packets[1].serial;
  history_.acts[0].packet = 1;
  history_.packets[0].renumbered = true;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("no copy was harmed")));
  history_.packets[1].renumbered = true;
  EXPECT_THAT(wrong(), IsEmpty());
}

// A keepalive every 2 s from the end of a tap's blindness on, of which the fourth is replayed.
// A copy every 2 s from 100 to 106 s. Each packet has a block of its own, which is unknown.
class AuditedKeepalive : public testing::Test {
 protected:
  // So many other packets follow the second copy. Three break the stream.
  void play(uint32_t overtakers) {
    history_ = {};
    verdicts_.clear();
    const auto send = [&](Nanos time, uint32_t serial) {
      history_.packets.push_back({kCall.connection(), 0, serial, time, time, 4});
      verdicts_.push_back({.block = verdicts_.size(), .packets = 1, .first_time = time, .last_time = time});
      verdicts_.back().reason = serial > 0 ? Reason::kTapOverflow : Reason::kIdenticalCopies;
    };
    for (const Nanos second : {100, 102, 104, 106}) {
      send(second * kSecond, 0);
      for (uint32_t nth = 1; second == 102 && nth <= overtakers; ++nth)
        send(second * kSecond + (700 + nth) * kMillisecond, nth);
    }
  }

  void act(Kind kind, Nanos second, size_t packet) {
    history_.acts.push_back({kind, kLink, kCall.connection(), second * kSecond, packet, 0, 1, 2, true});
  }

  void blind(Verdict& verdict) {
    history_.blindness = {{.to = verdict.last_time}};
    verdict.reason = Reason::kTapBlind;
  }

  std::vector<std::string> wrong() const {
    return audit(history_, {.verdicts = verdicts_, .saved_at = std::vector<Nanos>(verdicts_.size())}).wrong;
  }

  // It leaves the unbroken one.
  void expect_right_only_if_unbroken(const std::function<void()>& story) {
    play(3);
    story();
    EXPECT_THAT(wrong(), Contains(HasSubstr("missed with no excuse")));
    play(2);
    story();
    EXPECT_THAT(wrong(), IsEmpty());
  }

  static constexpr const char* kLink = "firewall>ids";
  History history_;
  std::vector<Verdict> verdicts_;
};

TEST_F(AuditedKeepalive, ExcusesAReplayLongAfterBlindnessIfItsBlockIsUnknown) {
  expect_right_only_if_unbroken([&] {
    blind(verdicts_.front());
    act(Kind::kInject, 106, verdicts_.size() - 1);
  });
  verdicts_.back().intact = true;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
}

TEST_F(AuditedKeepalive, N1801_ExcusesAReplayLongAfterAPacketEnteredItsLinkUnlogged) {
  expect_right_only_if_unbroken([&] {
    history_.allowances = {{1, 100 * kSecond, 100 * kSecond, 1, true}};
    act(Kind::kInject, 106, verdicts_.size() - 1);
  });
  history_.allowances = {{1, 100 * kSecond, 100 * kSecond, 1}, {2, 100 * kSecond, 100 * kSecond, 1, true}};
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
}

TEST_F(AuditedKeepalive, N1801_ExcusesADropLongBeforeBlindnessThatIsTold) {
  expect_right_only_if_unbroken([&] {
    blind(verdicts_.back());
    act(Kind::kDrop, 100, 0);
  });
  verdicts_.back().reason = Reason::kIdenticalCopies;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
}

TEST_F(AuditedKeepalive, N1801_LetsADropBeToldAsAStrayAtItsEnd) {
  expect_right_only_if_unbroken([&] {
    act(Kind::kDrop, 100, 0);
    verdicts_.push_back({.flow = kStrayFlow,
                         .first_time = 106 * kSecond,
                         .last_time = 106 * kSecond,
                         .outcome = Outcome::kTampered,
                         .findings = {{Kind::kDrop, 1, kLink, kCall.connection()}}});
  });
  for (const Nanos second : {92, 110}) {
    verdicts_.back().first_time = verdicts_.back().last_time = second * kSecond;
    EXPECT_THAT(wrong(), Contains(HasSubstr("false finding")));
  }
}

TEST_F(AuditedKeepalive, N1950_ExcusesNoBacklogThatPassedItsLimitBeforeBlindness) {
  play(0);
  blind(verdicts_.back());
  for (const int copy : {0, 1, 2}) {
    act(Kind::kDrop, 100 + 2 * copy, copy);
    history_.packets[copy].last_place = 1;
  }
  EXPECT_THAT(wrong(), Contains(HasSubstr("missed with no excuse")));
}

TEST_F(AuditedKeepalive, N1801_LetsADropAndOneInjectionAtItsEndReadAsAModification) {
  expect_right_only_if_unbroken([&] {
    act(Kind::kDrop, 100, 0);
    act(Kind::kInject, 106, History::kNoPacket);
    verdicts_.back().outcome = Outcome::kTampered;
    verdicts_.back().blocks_before = verdicts_.size() - 1;
    verdicts_.back().findings = {{Kind::kModify, 1, kLink, kCall.connection()}};
    verdicts_.back().findings[0].others = {{Kind::kDrop, kLink}};
  });
  act(Kind::kInject, 106, History::kNoPacket);
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
}

TEST_F(DroppedTwin, N1801_IfAloneSharesALapseOnlyWithTheInjectionThatItHid) {
  ++history_.packets[1].serial;
  excuse_both(Reason::kTapOverflow);
  history_.allowances = {{2, kStart, kStart, 1, true}};
  history_.acts.push_back(
      {Kind::kInject, kLink, kCall.connection(), kStart, History::kNoPacket, 0, 1, 2, true});
  history_.acts[1].unlogged = true;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));  // No stray counts it.
  verdicts_.push_back(verdicts_[0]);
  verdicts_.back().flow = kStrayFlow;
  EXPECT_THAT(wrong(), IsEmpty());
  history_.acts.push_back(
      {Kind::kInject, "ids>dpi", kCall.connection(), kStart, History::kNoPacket, 0, 2, 3, true});
  history_.allowances[0].forgery = 1;
  history_.acts[0].optional = true;
  ++verdicts_.back().packets;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));  // N1950.
  history_.acts.pop_back();
  history_.acts[0].optional = false;
  history_.acts[1].unlogged = false;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
}

TEST_F(DroppedTwin, IsExcusedByBlindnessOnlyIfATapWasBlind) {
  excuse_both(Reason::kTapBlind);
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
  history_.blindness = {{.to = kLater}};
  EXPECT_THAT(wrong(), IsEmpty());
}

TEST_F(DroppedTwin, N1950_IsExcusedOnlyByATapOfItsOwnHop) {
  excuse_both(Reason::kTapBlind);
  history_.blindness = {{history_.acts[0].to + 1, kLater, kLater}};
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
  history_.blindness = {{history_.acts[0].to, kLater, kLater}};
  EXPECT_THAT(wrong(), IsEmpty());
}

TEST_F(DroppedTwin, IfModifiedInsteadIsExcusedByAPauseAfterBlindnessOnlyWhileItHasACopy) {
  excuse_both(Reason::kTapBlind);
  history_.acts[0].kind = Kind::kModify;
  history_.blindness = {{.to = kStart - 10 * kSecond}};
  history_.pauses = {{1, kStart - 10 * kSecond, kStart - kSecond}};
  EXPECT_THAT(wrong(), IsEmpty());
  ++history_.packets[1].serial;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
}

TEST_F(DroppedTwin, MayBeCancelledByAReplay) {
  for (Verdict& verdict : verdicts_) set(verdict, Outcome::kClean);
  history_.acts.push_back({.kind = Kind::kInject,
                           .where = kLink,
                           .connection = kCall.connection(),
                           .time = kLater,
                           .packet = 1,
                           .delivered = true});
  EXPECT_THAT(wrong(), IsEmpty());
}

TEST_F(DroppedTwin, IfNotDroppedAfterAllLeavesNoBlockUnknown) {
  history_.acts.clear();
  set(verdicts_[1], Outcome::kClean);
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("no copy was harmed")));
}

TEST_F(DroppedTwin, ToldAsAModificationCoversOneInjectionAtMost) {
  history_.allowances = {{2, kStart, kStart, 1}};
  finding().kind = Kind::kModify;
  History::Act injection = history_.acts[0];
  injection.kind = Kind::kInject;
  injection.packet = History::kNoPacket;
  injection.delivered = true;
  history_.acts.push_back(injection);
  EXPECT_THAT(wrong(), IsEmpty());
  history_.acts.push_back(injection);
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("missed with no excuse")));
}

TEST_F(DroppedTwin, IfBlockedInsteadIsInDoubtOnlyBesideALapse) {
  history_.packets[1].blocked = true;
  history_.acts[0].kind = finding().kind = Kind::kInject;
  history_.acts[0].packet = History::kNoPacket;
  verdicts_[1].blocks_before = 0;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("no copy was harmed")));
  history_.allowances = {{1, kStart, kStart, 1}};
  EXPECT_THAT(wrong(), IsEmpty());
}

TEST_F(DroppedTwin, IsWrittenOffOnlyByARecordThatCoversItsTime) {
  verdicts_ = {{.first_time = kStart, .last_time = kLater, .open_ended = true}};
  EXPECT_THAT(wrong(), IsEmpty());
  verdicts_[0].first_time += 10 * kMicrosecond;
  EXPECT_THAT(wrong(), ElementsAre(HasSubstr("packet 0 has no verdict")));
}

}  // namespace
}  // namespace cw::lab::audit_test
