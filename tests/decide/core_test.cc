// The contracts of core.h, on a chain of one firewall.
#include "decide/core.h"

#include <gmock/gmock.h>
#include <zlib.h>

#include "base/wire.h"
#include "decide/archive.h"
#include "tests/decide/firewall.h"
#include "tests/decide/random.h"

namespace cw::decide {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

TEST_F(Firewall, TellsADropAndABlockedPacketAndVouchesForTheRest) {
  for (int i = 0; i < 100; ++i) send(i + 1, (i + 1) * kTick, i == 20 ? 3 : i == 30 ? 2 : kPoints);
  reach(kForever);
  ASSERT_EQ(out.findings.size(), 1);
  EXPECT_EQ(out.findings[0].hop, 2);
  EXPECT_EQ(out.findings[0].packet, (Packet{{0}, 20}));
  EXPECT_THAT(out.doubts, ElementsAre(Doubt{{{0}, 20}, Fate::kMissing, 2}));
  EXPECT_THAT(out.blocked, ElementsAre(Blocked{1, Packet{{0}, 30}}));
  EXPECT_EQ(core.decided({0}), 100);
  EXPECT_TRUE(core.idle());
}

TEST_F(Firewall, LateCopiesOfLostPacketsOvertakeNothing) {
  for (uint64_t name = 1; name <= 3; ++name) send(name, kSecond, 1);
  send(4, 5 * kSecond, 1);
  for (uint64_t name = 1; name <= 3; ++name) send(name, 5 * kSecond + 2 * kTick);
  for (uint8_t point = 1; point < kPoints; ++point)
    add({point}, {{4, 4, 0, kConnection}, 7 * kSecond, 7 * kSecond});
  reach(kForever);
  EXPECT_EQ(out.findings.size(), 3);
}

TEST_F(Firewall, N1800_AReroutedCopyOfABlockedPacketIsNotCountedAgainAsADrop) {
  send(1, kSecond, 2);
  send(2, 4 * kSecond, 3);
  // Nothing overtakes the later copies, so the last of them is missing only at its limit.
  send(1, 6 * kSecond, 1);
  add({3}, {{1, 1, 0, kConnection}, 6 * kSecond, 6 * kSecond});
  send(1, 6 * kSecond + kTick);
  reach(kForever);
  const auto is_about_the_copy = [](const Finding& each) { return each.hop < 2; };
  EXPECT_EQ(std::ranges::count_if(out.findings, is_about_the_copy), 1);
}

TEST_F(Firewall, N1201_ALoadedCoreWaitsForWhatASourceLoggedBeforeItLeft) {
  core.join({3, 1}, kTick);
  send(1, 2 * kSecond, 3);
  add({3, 1}, packet(1, 2 * kSecond));
  core.leave({3, 1}, 3 * kSecond);
  reach(kSecond);
  core = std::move(*Core::load(chain, core.now(), core.save()));
  send(1, 2 * kSecond, 3);
  reach(10 * kSecond);
  add({3, 1}, packet(1, 2 * kSecond));
  core.leave({3, 1}, 3 * kSecond);
  reach(kForever);
  EXPECT_EQ(out, Output());
}

TEST_F(Firewall, N1242_NoneOfSeveralCopiesHasTheFateOfALonePacket) {
  send(1, kSecond, 2);
  send(1, kSecond, 3);
  reach(kForever);
  EXPECT_THAT(out.doubts,
              ElementsAre(Field(&Doubt::fate, Fate::kCopies), Field(&Doubt::fate, Fate::kCopies)));
}

TEST_F(Firewall, N1243_ADoubtKeepsItsLabelThroughTwoNewKeys) {
  Sighting lost = packet(1, kSecond);
  lost.label = kConnection;
  add({0}, lost);
  for (const Nanos at : {kSecond / 2, 2 * kSecond}) {
    reach(at);
    core.rename([](Names& names) { names.connection *= 2; });
  }
  reach(kForever);
  EXPECT_THAT(out.doubts, ElementsAre(Field(&Doubt::packet, Packet{{0}, 0, kConnection})));
}

TEST_F(Firewall, N1404_APacketThatWasToldAsLedRoundTakesNoneOfAGapsCount) {
  send(1, 26 * kTick, 3);
  send(2, 26 * kTick, 1);
  add({3}, packet(2, 30 * kTick));
  core.add({{1}, Gap::kRefused, 50 * kTick, 50 * kTick, 1});
  reach(kForever);
  EXPECT_THAT(out.findings,
              ElementsAre(Field(&Finding::kind, Kind::kReroute), Field(&Finding::kind, Kind::kDrop)));
}

TEST_F(Firewall, N3000_IsSilentOnAPacketThatItGotAfterItsLastExit) {
  for (const bool goes_on : {false, true}) {
    core = Core(chain, 0);
    out = {};
    send(1, kSecond);
    send(2, kSecond, 1);
    Sighting held = packet(2, kSecond);
    held.sent_by = 5 * kSecond;
    add({1}, held);
    if (goes_on) send(3, held.sent_by);
    reach(kForever);
    EXPECT_EQ(out.blocked.size(), goes_on ? 1 : 0);
    EXPECT_EQ(std::ranges::count(out.doubts, Fate::kSilent, &Doubt::fate), goes_on ? 0 : 1);
  }
}

TEST_F(Firewall, N1424_APacketEntersTheNextLinkUnderItsOwnConnection) {
  send(1, kSecond, 2);
  Sighting untied = packet(1, kSecond);
  untied.left_as = std::exchange(untied.connection, kConnection + 1);
  add({2}, untied);
  add({3}, packet(2, kSecond));
  reach(kForever);
  EXPECT_THAT(out.findings, ElementsAre(Field(&Finding::kind, Kind::kModify)));
}

// Two functions that drop nothing.
class TwoFunctions : public testing::Test {
 protected:
  void see(uint64_t name, uint32_t connection, std::initializer_list<uint8_t> points, uint64_t envelope = 0) {
    const Nanos at = kSecond + static_cast<Nanos>(name) * kTick;
    const Sighting sighting{{name, name, envelope, connection}, at, at};
    for (const uint8_t point : points) core.add({point}, {&sighting, 1});
  }
  void lapse(Gap::Kind kind, uint8_t point, Nanos name) {
    core.add(Gap{{point}, kind, kSecond + name * kTick, kSecond + name * kTick, 1});
  }
  void finish() {
    for (uint8_t point = 0; point < 6; ++point) core.reach({point}, kForever);
    core.advance(out);
  }

  Core core{plain_chain(std::vector<Rules>(2)), 0};
  Output out;
};

TEST_F(TwoFunctions, N1800_AnAlteredPacketThatPassedATapUnloggedIsNoReroute) {
  see(1, 1, {0});  // Its drop takes the lapse's count.
  see(2, 2, {0, 2, 3, 4});
  see(2, 2, {5}, 1);
  lapse(Gap::kUnlogged, 1, 2);
  finish();
  EXPECT_THAT(out.findings, testing::UnorderedElementsAre(
                                AllOf(Field(&Finding::kind, Kind::kModify), Field(&Finding::hop, 4)),
                                AllOf(Field(&Finding::kind, Kind::kDrop), Field(&Finding::hop, 0))));
}

TEST_F(TwoFunctions, AReroutedPacketLeavesALapsesCountToThePacketThatWasLost) {
  see(4, 1, {0, 1, 2, 3, 4});  // With the next one's extra half, it looks altered.
  see(5, 1, {0, 1, 2, 5});
  see(7, 3, {0, 1, 2, 3, 4});
  lapse(Gap::kUnsent, 4, 7);
  see(14, 2, {0, 1, 2});
  lapse(Gap::kUnsent, 2, 14);
  finish();
  EXPECT_THAT(out.findings, testing::Contains(Field(&Finding::kind, Kind::kReroute)));
  for (const auto* shown : {&out.findings, &out.sequels}) {
    for (const Finding& finding : *shown) EXPECT_FALSE(finding.kind == Kind::kDrop && finding.hop == 2);
  }
}

// The copies differ in their envelopes, as when they come from several Ethernet addresses.
TEST_F(Firewall, N1441_AHeldCopyIsNotTheAlteredFormOfALostOne) {
  constexpr uint64_t kCopies = 400;
  for (uint64_t copy = 1; copy <= kCopies; ++copy) {
    const uint8_t points = copy % 2 == 0 ? kPoints : 1;
    for (uint8_t point = 0; point < points; ++point) {
      const Nanos at = static_cast<Nanos>(copy) * kMillisecond + (point > 0 ? 5 * kSecond : 0);
      add({point}, {{1, 1, copy, kConnection}, at, at});
    }
  }
  reach(kForever);
  EXPECT_EQ(out.findings.size(), kCopies);
  EXPECT_THAT(out.findings, testing::Each(Field(&Finding::kind, Kind::kDrop)));
  EXPECT_EQ(out.sequels.size(), 0);
}

TEST_F(Firewall, N1441_AHeldCopyIsNotTheReroutedFormOfOneThatWasLostAbove) {
  send(1, kSecond, 1);
  send(1, 5 * kSecond, 3);
  add({3}, {{1, 1, 0, kConnection}, 10 * kSecond, 10 * kSecond});
  reach(kForever);
  EXPECT_THAT(out.findings, ElementsAre(Field(&Finding::hop, 0), Field(&Finding::hop, 2)));
  EXPECT_EQ(out.sequels.size(), 0);
}

TEST_F(Firewall, AHeldPacketThatComesOutInAnotherEnvelopeIsShownAsAltered) {
  send(1, kSecond, 3);
  add({3}, {{1, 1, 9, kConnection}, 6 * kSecond, 6 * kSecond});
  reach(kForever);
  EXPECT_THAT(out.findings, ElementsAre(Field(&Finding::kind, Kind::kDrop)));
  EXPECT_THAT(out.sequels, ElementsAre(Field(&Finding::kind, Kind::kModify)));
}

TEST_F(Firewall, WaitsForTheSlowestSource) {
  send(1, kSecond);
  for (uint8_t point = 1; point < kPoints; ++point) core.reach({point}, 10 * kSecond);
  core.advance(out);
  EXPECT_EQ(core.now(), 0);
  reach(10 * kSecond);
  EXPECT_EQ(core.now(), 10 * kSecond);
  EXPECT_EQ(core.decided({0}), 1);
}

TEST_F(Firewall, DecidesLaterPacketsWhileAnEarlierOneIsOut) {
  send(1, kSecond, 1);
  send(2, kSecond);
  reach(2 * kSecond);
  EXPECT_EQ(core.decided({0}), 0);
  EXPECT_FALSE(core.is_decided({0}, 0));
  EXPECT_TRUE(core.is_decided({0}, 1));
}

TEST_F(Firewall, RaisesBoundsThatFallBack) {
  reach(kSecond);
  send(1, 0);
  reach(2 * kSecond);
  EXPECT_EQ(core.decided({0}), 1);
  EXPECT_EQ(out, Output());
}

TEST_F(Firewall, N1801_ADetourBesideAGapIsNotTheAlteredFormOfAnEarlierDrop) {
  send(1, kSecond, 3);
  send(2, 2 * kSecond, 1);
  add({3}, {{2, 2, 0, kConnection}, 2 * kSecond, 2 * kSecond});
  core.add({{1}, Gap::kRefused, 2 * kSecond, 2 * kSecond, 1});
  reach(kForever);
  std::ranges::copy(out.sequels, std::back_inserter(out.findings));
  EXPECT_THAT(out.findings, testing::UnorderedElementsAre(Field(&Finding::kind, Kind::kDrop),
                                                          Field(&Finding::kind, Kind::kReroute)));
}

TEST_F(Firewall, N1801_AReplayOfALonePacketSpendsAGapsCount) {
  core.add({{2}, Gap::kUnlogged, kSecond, kSecond, 1});
  for (const uint64_t name : {1, 2, 3}) {
    send(name, kSecond);
    add({3}, {{name, name, 0, kConnection}, kSecond, kSecond});
  }
  reach(kForever);
  EXPECT_EQ(out.findings.size(), 2);
  EXPECT_EQ(out.excused.size(), 1);
}

TEST_F(Firewall, N1801_VouchesForNoCopiesOfWhichOneTooManyCameOut) {
  core.add({{2}, Gap::kUnlogged, kSecond, kSecond});
  for (const Nanos second : {3, 5, 5, 6}) send(1, second * kSecond);
  add({3}, {{1, 1, 0, kConnection}, 6 * kSecond, 6 * kSecond});
  reach(kForever);
  EXPECT_THAT(out.doubts, testing::Contains(Doubt{{{0}, 3}, Fate::kCopies, 2}));
}

TEST_F(Firewall, N1241_ExcusesNoMoreThanAGapsCount) {
  for (const uint64_t name : {1, 2, 3}) send(name, kSecond, 3);
  add({3}, {{3, 3, /*envelope=*/1, kConnection}, kSecond, kSecond});
  core.add({{2}, Gap::kUnsent, kSecond, kSecond, 1});
  reach(kForever);
  EXPECT_EQ(out.findings.size() + out.sequels.size(), 2);
}

TEST_F(Firewall, N1426_ListsTheDeedsWhoseExtraHalfPassedForARecalledCopy) {
  for (const int hop : {0, 2}) {
    core = Core(chain, 0);
    out = {};
    // The first copy's exit may have been an unlogged one's, so the last link still recalls it.
    core.add({{2}, Gap::kUnlogged, kSecond, kSecond});
    for (int second = 2; second < 12; ++second) send(1, second * kSecond);
    send(1, 12 * kSecond, hop + 1);
    add({3}, {{1, 1, /*envelope=*/1, kConnection}, 12 * kSecond, 12 * kSecond});
    reach(kForever);
    ASSERT_EQ(out.findings.size(), 1);
    EXPECT_THAT(out.findings[0].others,
                testing::Contains(Finding::Other{hop == 2 ? Kind::kModify : Kind::kReroute, hop, 2}));
  }
}

TEST_F(Firewall, N1426_CountsADropAndNotATapsLossBesideADetour) {
  send(1, kSecond - 4 * kTick, 3);
  for (const uint64_t name : {201, 202, 203}) send(name, kSecond - 3 * kTick);
  // The gap may pay for packet 2, which is led round, or for 3, which the witness does miss.
  for (const uint8_t point : {0, 3}) add({point}, {{2, 2, 0, kConnection}, kSecond, kSecond});
  for (const uint8_t point : {0, 2, 3}) add({point}, {{3, 3, 0, kConnection + 1}, kSecond, kSecond});
  core.add({{1}, Gap::kUnlogged, kSecond, kSecond, 1});
  for (int i = 0; i < 100; ++i) send(i + 4, kSecond + (i + 2) * kTick);
  reach(kForever);
  EXPECT_THAT(out.findings,
              testing::UnorderedElementsAre(Field(&Finding::kind, Kind::kReroute), Field(&Finding::hop, 2)));
  EXPECT_THAT(out.sequels, IsEmpty());
}

TEST_F(Firewall, DoesNotTakeAReplayForALostPacketsAlteredForm) {
  send(1, kSecond, 3);
  send(2, kSecond + kTick);
  add({3}, {{2, 2, 0, kConnection}, kSecond + kTick, kSecond + kTick});
  reach(kForever);
  ASSERT_EQ(out.findings.size(), 1);
  ASSERT_EQ(out.sequels.size(), 1);
  EXPECT_THAT((std::array{out.findings[0].kind, out.sequels[0].kind}),
              testing::UnorderedElementsAre(Kind::kDrop, Kind::kInject));
}

TEST_F(Firewall, DoesNotVouchForWhatTheExitFailedToSend) {
  send(1, kSecond);
  send(2, 2 * kSecond);
  core.add({{3}, Gap::kUnsent, kSecond, kSecond, 1, 5});
  reach(kForever);
  EXPECT_THAT(out.doubts, ElementsAre(Doubt{{{0}, 0}, Fate::kGap, 2, 5}));
}

TEST_F(Firewall, DoesNotVouchForALatePacketWhileATapStalls) {
  add({0}, {{1, 1}, kSecond, kSecond});
  for (uint8_t point = 1; point < kPoints; ++point) add({point}, {{2, 2}, kSecond, 6 * kSecond});
  for (uint8_t point = 1; point < kPoints; ++point) add({point}, {{1, 1}, 5 * kSecond, 6 * kSecond});
  reach(kForever);
  EXPECT_EQ(out.doubts.size(), 1);
}

TEST_F(Firewall, AStallPutsOffOnlyTheLimitsBelowItsTap) {
  Sighting held{{1, 1}, kSecond, kSecond};
  add({0}, held);
  add({1}, held);
  held.sent_by = 6 * kSecond;
  add({2}, held);
  add({3}, {{1, 1}, 8 * kSecond, 8 * kSecond});
  reach(kForever);
  EXPECT_EQ(out, Output());
}

TEST_F(Firewall, ALinkMayPadAShortFrameAndNotCutIt) {
  for (const uint8_t length : {28, 0, 27}) {
    const Nanos at = core.now() + kSecond;
    Sighting frame{{length + 1U, length + 1U}, at, at};
    frame.unpadded = 28;
    for (uint8_t point = 0; point < 3; ++point) add({point}, frame);
    frame.unpadded = length;
    add({3}, frame);
    reach(at + 10 * kSecond);
    EXPECT_EQ(out.findings.size(), length == 27 ? 1 : 0);
  }
}

TEST_F(Firewall, APacketThatComesOutUnderItsAliasIsNeitherAccusedNorVouchedFor) {
  send(1, kSecond, 3);
  Sighting renumbered{{2, 2, 0, kConnection}, kSecond, kSecond};
  renumbered.alias = 1;
  add({3}, renumbered);
  reach(10 * kSecond);
  EXPECT_THAT(out.findings, IsEmpty());
  EXPECT_THAT(out.doubts, ElementsAre(Field(&Doubt::cause, kByAlias)));

  renumbered.lo = renumbered.hi = 11 * kSecond;
  add({3}, renumbered);
  reach(kForever);
  EXPECT_THAT(out.findings, ElementsAre(Field(&Finding::kind, Kind::kInject)));
}

TEST_F(Firewall, AnAliasCostsNothingIfThePacketEnteredAsItIs) {
  send(1, kSecond, 3);
  send(2, kSecond, 3);
  Sighting same{{2, 2, 0, kConnection}, kSecond, kSecond};
  same.alias = 1;
  add({3}, same);
  reach(kForever);
  EXPECT_THAT(out.findings, ElementsAre(Field(&Finding::kind, Kind::kDrop)));
  EXPECT_THAT(out.doubts, ElementsAre(Field(&Doubt::packet, Field(&Packet::place, 0))));
}

TEST_F(Firewall, OneUnloggedPacketMayBeCutIntoManyOfItsConnection) {
  core = Core(plain_chain(std::vector<Rules>{{.rewrites = true, .recuts = true}}), 0);
  core.add({{1}, Gap::kUnlogged, kSecond, kSecond, 1});
  for (uint64_t name = 1; name <= 100; ++name) {
    const uint32_t connection = name <= 90 ? kConnection : name;
    for (const uint8_t point : {2, 3}) add({point}, {{name, name, 0, connection}, kSecond, kSecond});
  }
  reach(kForever);
  EXPECT_EQ(out.findings.size(), 9);  // The tenth may be its later fragments.
}

TEST_F(Firewall, TellsASteepFallOfTheTtlOnlyIfThePacketDies) {
  core = Core({{}, {Hop::kFunction}, {.rules = {.ttl_fall = 7}}}, 0);
  for (const uint8_t last : {2, 1}) {
    const Nanos at = (3 - last) * kSecond;
    const auto seen = [&](uint8_t ttl, Health health) {
      return Sighting{{last, last}, at, at, 1, ttl, health};
    };
    add({0}, seen(64, Health::kHealthy));
    add({1}, seen(64, Health::kHealthy));
    add({2}, seen(8, Health::kWeak));
    add({3}, seen(last, last == 1 ? Health::kDead : Health::kWeak));
  }
  reach(kForever);
  ASSERT_EQ(out.findings.size(), 1);
  EXPECT_TRUE(out.findings[0].kind == Kind::kModify && out.findings[0].hop == 1);
  EXPECT_EQ(out.findings[0].packet, (Packet{{0}, 1}));
  EXPECT_THAT(out.doubts, ElementsAre(Field(&Doubt::packet, Packet{{0}, 1})));
}

// Whether it passes the newer packets, keeps them, or gets none.
TEST_F(Firewall, F58_MayLetOutWhatIsOlderThanItsChainForAsLongAsItMayHoldAPacket) {
  for (const uint8_t newer_reach : {kPoints, uint8_t{2}, uint8_t{0}}) {
    core = Core(chain, 0);
    out = {};
    for (uint8_t point = 0; point < kPoints; ++point) core.add({.source = {point}, .is_start = true});
    for (uint64_t tenth = 1; tenth < 400; ++tenth) {
      const Nanos at = tenth * kSecond / 10;
      send(tenth, at, newer_reach);
      if (tenth != 100 && tenth != 329 && tenth != 335) continue;
      for (const uint8_t point : {2, 3}) add({point}, {{1000 + tenth, 1000 + tenth}, at, at});
    }
    reach(kForever);
    EXPECT_THAT(out.excused, ElementsAre(Field(&Extra::forgot, true), Field(&Extra::forgot, true)));
    EXPECT_THAT(out.findings, ElementsAre(Field(&Finding::to, 33'500 * kMillisecond)));
    EXPECT_EQ(out.doubts.empty(), newer_reach != 2);
  }
}

TEST_F(Firewall, HoldsNothingOldIfItsWitnessPassedNothingBeforeTheChainBegan) {
  for (uint8_t point = 1; point < kPoints; ++point)
    core.add({.source = {point}, .kind = Gap::kRefused, .is_start = true});
  for (const uint8_t point : {2, 3}) add({point}, {{1, 1}, kSecond, kSecond});
  reach(kForever);
  EXPECT_THAT(out.findings, ElementsAre(Field(&Finding::kind, Kind::kInject)));
}

TEST_F(Firewall, SavesLittleWhenIdle) {
  for (int i = 1; i <= 100; ++i) send(i, i * kTick, i == 30 ? 2 : kPoints);
  reach(100 * kSecond);
  EXPECT_LT(core.save().size(), 48);
}

TEST_F(Firewall, SavesLessIfItMustAndThenExcusesWhatItForgot) {
  for (int i = 1; i <= 2000; ++i) send(test::mix(i), i * kMillisecond, i % 2 == 0 ? 2 : kPoints);
  reach(10 * kSecond);
  ASSERT_GT(core.save().size(), 5000);
  const std::string bytes = core.save(1000, 0);
  EXPECT_LE(bytes.size(), 1100);
  core = std::move(*Core::load(chain, core.now(), bytes));
  for (const uint8_t point : {2, 3}) add({point}, {{test::mix(2), test::mix(2)}, 11 * kSecond, 11 * kSecond});
  reach(kForever);
  EXPECT_THAT(out.findings, IsEmpty());
  EXPECT_THAT(out.excused, ElementsAre(Field(&Extra::cause, kOverCap)));
}

TEST_F(Firewall, V1104_LostPacketsAreIndexedOnlyWhileOneIsExtra) {
  const auto lose_until = [&](Nanos time) {
    others(core.now() + 1, time, kMillisecond, 1);
    reach(time);
    return core.told_bytes();
  };
  const size_t unindexed = lose_until(40 * kSecond);
  see({1}, packet(1, 40 * kSecond + kMillisecond / 2));
  EXPECT_GT(lose_until(45 * kSecond), unindexed * 3 / 2);
  EXPECT_LT(lose_until(125 * kSecond), unindexed * 11 / 10);
}

TEST_F(Firewall, V1101_AnAbridgedStateDoesNotGrowWithWhatIsLost) {
  constexpr size_t kRoom = 32 << 10;
  others(kSecond, 4 * kSecond, 25 * kMicrosecond, 3);
  reach(4 * kSecond);
  EXPECT_THAT(core.save(kRoom, 8 * kRoom), IsEmpty());
  const Core::Abridged saved = core.abridge(kRoom, 8 * kRoom).value();
  EXPECT_LT(saved.bytes.size(), 5 * kRoom);
  EXPECT_EQ(saved.doubted_until.at({0}), core.taken({0}));
}

TEST_F(Firewall, SavesNothingIfFarTooMuchIsInside) {
  for (int i = 1; i <= 300; ++i) send(i, kSecond, 1);
  reach(2 * kSecond);
  EXPECT_THAT(core.save(100), IsEmpty());
  EXPECT_TRUE(Core::load(chain, core.now(), core.save(200)));
}

TEST_F(Firewall, RefusesAnotherChainsStateAndAnotherFormat) {
  std::string bytes = core.save();
  EXPECT_FALSE(Core::load(plain_chain(std::vector<Rules>(2)), 0, bytes));
  Chain mirrored = chain;
  mirrored[0].kind = Hop::kMirror;
  EXPECT_FALSE(Core::load(mirrored, 0, bytes));
  EXPECT_FALSE(Core::load(chain, 0, ""));
  ++bytes[0];
  EXPECT_EQ(Core::load(chain, 0, bytes).error().message, "the saved counts are of an unknown format");
}

std::string inflated(std::string_view saved) {
  Reader reader(saved.substr(1));
  uLongf size = reader.varint();
  std::string body(size, 0);
  const std::string_view rest = reader.take(reader.left());
  EXPECT_EQ(uncompress(reinterpret_cast<Bytef*>(body.data()), &size,
                       reinterpret_cast<const Bytef*>(rest.data()), rest.size()),
            Z_OK);
  return body;
}

std::string deflated(std::string_view body) {
  std::vector<Bytef> packed(compressBound(body.size()));
  uLongf size = packed.size();
  EXPECT_EQ(compress2(packed.data(), &size, reinterpret_cast<const Bytef*>(body.data()), body.size(), 0),
            Z_OK);
  std::string saved(1, Archive::kFormat);
  Writer(saved).varint(body.size());
  Writer(saved).raw(packed.data(), size);
  return saved;
}

// A stolen server can write a checksum too.
TEST_F(Firewall, SurvivesAnySavedBytes) {
  test::Random random(0);
  core.add({{1}, Gap::kUnlogged, 5 * kTick, 6 * kTick, 2});
  core.add({{3}, Gap::kUnsent, 18 * kTick, 22 * kTick, 2});
  for (int i = 1; i <= 40; ++i) {
    const Nanos at = i * kTick / 2;
    send(random.odds(0.3) ? 1 : random.bits(), at, random.odds(0.7) ? kPoints : random.pick(1, 3), kTick);
    if (i % 8 == 0)
      add({static_cast<uint8_t>(1 + i / 8 % 3)}, {{random.bits(), 0, 0, kConnection}, at, at + kTick});
  }
  reach(20 * kTick);
  const std::string body = inflated(core.save());
  int loaded = 0;
  for (const uint64_t seed : test::seeds(3000)) {
    random = test::Random(seed);
    std::string bytes = body;
    for (int changes = random.pick(1, 3); changes > 0; --changes) {
      char& byte = bytes[random.in(1, std::ssize(bytes) - 1)];
      byte = static_cast<char>(random.odds(0.5) ? random.bits() : byte + random.pick(-2, 2));
    }

    Result<Core> result = Core::load(chain, 20 * kTick, deflated(bytes));
    if (!result) continue;
    ++loaded;
    core = std::move(*result);
    send(1, 30 * kTick, 3);
    reach(kForever);
    ASSERT_EQ(core.decided({0}), core.added({0})) << seed;
    ASSERT_TRUE(Core::load(chain, core.now(), core.save())) << seed;
  }
  EXPECT_GT(loaded, 0);
}

// It would take 60 billion ticks.
TEST(WideBounds, N1972_ACenturysWaitForOneExitEnds) {
  constexpr Nanos kCentury = Nanos{100} * 365 * 24 * 3600 * kSecond;
  Core core(plain_chain({}), 0);
  core.add({0, 0}, std::array{Sighting{{1, 1}, kSecond, kSecond}});
  core.add({1, 0}, std::array{Sighting{{1, 1}, kSecond, kCentury}});
  core.reach({0, 0}, kCentury + kLateLimit);
  core.reach({1, 0}, kCentury + kLateLimit);
  Output out;
  core.advance(out);
  EXPECT_EQ(core.decided({0, 0}), 1);
  EXPECT_THAT(out.findings, testing::IsEmpty());
}

}  // namespace
}  // namespace cw::decide
