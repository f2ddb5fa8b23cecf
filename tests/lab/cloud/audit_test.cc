#include "lab/cloud/audit.h"

#include <gmock/gmock.h>

#include "lab/traffic/packet_builder.h"

namespace cw::cloud {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Ten blocks of one connection, each of 100 packets in a second. The sixth has a drop, which is told.
class CloudAudit : public testing::Test {
 protected:
  CloudAudit() {
    for (Nanos i = 0; i < 1000; ++i) truth.sent.push_back(i * 10 * kMillisecond);
    for (uint64_t block = 0; block < 10; ++block) {
      const Nanos first = static_cast<Nanos>(block) * kSecond;
      list.push_back({.read = first + 2 * kSecond,
                      .verdict = {.log = 1,
                                  .flow = kFirstOwnFlow,
                                  .block = block,
                                  .packets = 100,
                                  .first_time = first,
                                  .last_time = first + 990 * kMillisecond,
                                  .outcome = Outcome::kClean},
                      .sequence = block});
    }
    list[0].verdict.connection = ends;
    truth.harms = {{Harm::Cause::kDeed, Kind::kDrop, Place::kLastLink, ends, 5500 * kMillisecond}};
    harmed().outcome = Outcome::kTampered;
    harmed().findings = {{.kind = Kind::kDrop, .packets = 1, .where = "fw>exit[a]", .connection = ends}};
    incidents = {{"a drop", harmed().first_time, harmed().last_time, harmed().findings}};
  }

  Verdict& harmed() { return list[5].verdict; }
  Audit result() const { return audit(truth, list, incidents); }

  void retell(Outcome outcome, bool intact = false) {
    harmed().outcome = outcome;
    harmed().intact = intact;
    harmed().findings.clear();
  }

  const Connection ends = lab::make_connection(17, "10.0.0.1", 20'000, "198.51.100.9", 443);
  Truth truth;
  std::vector<lab::Heard> list;
  std::vector<CriticalIncident> incidents;
};

TEST_F(CloudAudit, PassesARightList) {
  const Audit found = result();
  EXPECT_THAT(found.wrong, IsEmpty());
  EXPECT_THAT(found.untold, IsEmpty());
  EXPECT_THAT(found.incidents_without_deed, IsEmpty());
  EXPECT_EQ(found.deeds, 1);
  EXPECT_EQ(found.timely, 1000);
}

TEST_F(CloudAudit, CoversNeitherLateNorIntactBlocks) {
  list[1].read += kSecond;
  list[2].verdict.outcome = Outcome::kUnverifiable;
  list[2].verdict.intact = true;
  EXPECT_EQ(result().timely, 800);
  EXPECT_THAT(result().wrong, IsEmpty());
}

TEST_F(CloudAudit, FindsAFalseCleanOrIntact) {
  for (const Outcome outcome : {Outcome::kClean, Outcome::kUnverifiable}) {
    retell(outcome, true);
    EXPECT_THAT(result().wrong, ElementsAre(HasSubstr("it holds"), HasSubstr("nothing tells")));
    EXPECT_EQ(result().timely, 900);
  }
}

TEST_F(CloudAudit, ADeedInAGapIsUntoldButNotWrong) {
  retell(Outcome::kUnverifiable);
  EXPECT_THAT(result().wrong, IsEmpty());
  EXPECT_EQ(result().untold.size(), 1);
}

TEST_F(CloudAudit, AGapAtAnotherTimeExcusesNothing) {
  list[0].verdict.connection.reset();
  retell(Outcome::kClean);
  list[2].verdict.outcome = Outcome::kUnverifiable;
  EXPECT_THAT(result().wrong, ElementsAre(HasSubstr("nothing tells")));
}

TEST_F(CloudAudit, FindsEachSlipOfAFinding) {
  const Finding right = harmed().findings[0];
  for (const auto& spoil : std::vector<std::function<void(Finding&)>>{
           [](Finding& finding) { finding.kind = Kind::kModify; },
           [](Finding& finding) { finding.where = "fw"; }, [](Finding& finding) { finding.packets = 2; },
           [](Finding& finding) { ++finding.connection->src_port; }}) {
    spoil(harmed().findings[0] = right);
    EXPECT_THAT(result().wrong, testing::Contains(HasSubstr("not done")));
  }
}

TEST_F(CloudAudit, TakesAnAlternativeButNoDeedTwice) {
  harmed().findings[0].where = "fw";
  harmed().findings[0].others = {{Kind::kDrop, "fw>exit"}};
  EXPECT_THAT(result().wrong, IsEmpty());
  list[6].verdict.outcome = Outcome::kTampered;
  list[6].verdict.findings = harmed().findings;
  EXPECT_THAT(result().wrong, ElementsAre(HasSubstr("not done")));
}

TEST_F(CloudAudit, TakesASequelAndAModificationThatWasTwoDeeds) {
  harmed().findings[0].sequels = std::exchange(harmed().findings[0].packets, 0);
  EXPECT_THAT(result().untold, IsEmpty());
  EXPECT_EQ(result().deeds_as_sequels, 1);

  harmed().findings = {{.kind = Kind::kModify, .packets = 1, .where = "fw>exit", .connection = ends}};
  harmed().findings[0].others = {{Kind::kDrop, "fw>exit"}};
  truth.harms.push_back({Harm::Cause::kDeed, Kind::kInject, Place::kLastLink, ends, 5600 * kMillisecond});
  EXPECT_THAT(result().wrong, IsEmpty());
  EXPECT_THAT(result().untold, IsEmpty());
}

TEST_F(CloudAudit, TwoDeedsAreNoModificationUnlessTheInjectionCameWhileThePacketMayHaveBeenInside) {
  harmed().findings = {{.kind = Kind::kModify, .packets = 1, .where = "fw>exit", .connection = ends}};
  truth.harms[0].time = 5100 * kMillisecond;
  Harm& injection = truth.harms.emplace_back(Harm::Cause::kDeed, Kind::kInject, Place::kLastLink, ends);
  for (const auto& [ms, is_right] : {std::pair{3000, false}, {4800, true}, {8000, true}, {8800, false}}) {
    injection.time = ms * kMillisecond;
    EXPECT_EQ(result().wrong.empty(), is_right) << ms;
  }
}

// A packet is sent a moment before the tagger dates it.
TEST_F(CloudAudit, ALabelIsOfTheGuestsMoveThoughThatHitItsBlocksFirstPacket) {
  truth.harms.push_back(
      {Harm::Cause::kLife, Kind::kDrop, Place::kLastLink, ends, 5 * kSecond - kMicrosecond});
  harmed().findings.push_back(harmed().findings[0]);
  harmed().findings[1].switched = true;
  EXPECT_THAT(result().incidents_without_deed, IsEmpty());
}

TEST_F(CloudAudit, ADeedHidesNoNeedlessAlarmInItsIncident) {
  truth.harms.push_back({Harm::Cause::kLife, Kind::kDrop, Place::kLastLink, ends, 5600 * kMillisecond});
  harmed().findings.push_back(harmed().findings[0]);
  EXPECT_EQ(result().incidents_without_deed.size(), 1);
  harmed().findings[1].switched = true;
  EXPECT_THAT(result().incidents_without_deed, IsEmpty());
}

TEST_F(CloudAudit, AFindingGivesWayToOneThatHasNoOtherDeed) {
  truth.harms.push_back({Harm::Cause::kDeed, Kind::kDrop, Place::kLastLink, ends, 5100 * kMillisecond});
  list.push_back(list[5]);
  list.back().sequence = 10;
  Verdict& stray = list.back().verdict;
  stray.flow = kStrayFlow;
  stray.first_time = stray.last_time = 6200 * kMillisecond;
  EXPECT_THAT(result().wrong, IsEmpty());
  EXPECT_THAT(result().untold, IsEmpty());
}

TEST_F(CloudAudit, N6700_AGuestMayMigrateAndComeBackWithinABlock) {
  Verdict abroad = harmed();
  abroad.packets = 30;
  abroad.first_time = 5300 * kMillisecond;
  abroad.last_time = 5700 * kMillisecond;
  harmed().packets = 70;
  retell(Outcome::kClean);
  abroad.block = 10;
  list.push_back({.read = 7 * kSecond, .verdict = abroad, .sequence = 10});
  EXPECT_THAT(result().wrong, ElementsAre(HasSubstr("it holds")));
  list.back().verdict.log = 2;
  EXPECT_THAT(result().wrong, IsEmpty());
  list.back().verdict.last_time = 5400 * kMillisecond;
  EXPECT_THAT(result().wrong, ElementsAre(HasSubstr("it holds")));
}

// The plain drop's finding chooses first, and takes the only loss that could be half of the modification.
TEST_F(CloudAudit, N6700_AStoppedGuestsLossesLeaveOneForAnInjection) {
  truth.harms = {{Harm::Cause::kDeed, Kind::kInject, Place::kLastLink, ends, 5100 * kMillisecond},
                 {Harm::Cause::kLife, Kind::kDrop, Place::kLastLink, ends, 5500 * kMillisecond},
                 {Harm::Cause::kLife, Kind::kDrop, Place::kLastLink, ends, 5700 * kMillisecond}};
  harmed().findings.push_back({.kind = Kind::kModify, .packets = 1, .where = "fw>exit", .connection = ends});
  harmed().findings.back().others = {{Kind::kDrop, "fw>exit"}, {Kind::kInject, "fw>exit"}};
  EXPECT_THAT(result().wrong, IsEmpty());
  truth.harms.push_back(truth.harms[1]);
  EXPECT_THAT(result().wrong, ElementsAre(HasSubstr("nothing tells")));
}

TEST_F(CloudAudit, AnInjectionMayLieInAQuietBlockUntilTheNextBegins) {
  truth.harms[0].kind = harmed().findings[0].kind = Kind::kInject;
  harmed().last_time = 5100 * kMillisecond;
  list[6].verdict.first_time = 6300 * kMillisecond;
  for (const auto& [ms, is_right] : {std::pair{6200, true}, {6400, false}}) {
    truth.harms[0].time = ms * kMillisecond;
    EXPECT_EQ(result().wrong.empty(), is_right) << ms;
  }
}

TEST_F(CloudAudit, FindsALostAndARepeatedVerdict) {
  list.erase(list.begin() + 8);
  EXPECT_THAT(result().wrong, ElementsAre(HasSubstr("out of sequence"), HasSubstr("900 packets of 1000")));
  list.insert(list.begin() + 8, list[7])->sequence = 8;
  EXPECT_THAT(result().wrong, ElementsAre(HasSubstr("has two")));
}

TEST_F(CloudAudit, AStoppedGuestsLossIsNoDeed) {
  truth.harms[0].cause = Harm::Cause::kLife;
  EXPECT_THAT(result().wrong, IsEmpty());
  EXPECT_EQ(result().deeds, 0);
  EXPECT_THAT(result().incidents_without_deed, ElementsAre(HasSubstr("a drop")));
}

}  // namespace
}  // namespace cw::cloud
