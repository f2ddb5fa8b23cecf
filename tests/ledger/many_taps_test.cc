// Incidents of a chain whose taps are many, on clocks of their own, and often blind.
#include <gtest/gtest-spi.h>

#include "base/unsure_service.h"
#include "ledger/incident_writer.h"
#include "ledger/incidents.h"
#include "ledger/severity.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

Verdict blind(uint64_t second, const std::string& where = "firewall") {
  Verdict verdict = unverifiable(kStrayFlow, second, Reason::kTapBlind);
  verdict.packets = 0;
  verdict.intact = false;
  verdict.where = where;
  verdict.last_time = verdict.first_time + kSecond;
  return verdict;
}

Verdict blocked(uint64_t second) {
  Verdict verdict = clean(3, second);
  verdict.policy_drops = verdict.packets;
  verdict.dropped_by = "firewall";
  return verdict;
}

Verdict silenced(uint64_t second, const std::string& function = "firewall", uint32_t packets = 25) {
  Verdict verdict = unverifiable(3, second, Reason::kFunctionSilent);
  verdict.intact = false;
  verdict.silenced = verdict.packets = packets;
  verdict.where = function;
  return verdict;
}

Verdict of_second_tagger(Verdict verdict, Nanos skew) {
  verdict.log = kLog + 1;
  verdict.tagger = 1;
  verdict.skew_ms = skew / kMillisecond;
  verdict.first_time += skew;
  verdict.last_time += skew;
  return verdict;
}

class ManyTaps : public testing::Test, public Ledger {
 protected:
  void append_at(uint64_t second, const std::vector<Verdict>& verdicts) {
    const Nanos now = static_cast<Nanos>(second + 1) * kSecond;
    set_time(now, kStart + now);
    append(verdicts);
  }

  std::vector<pb::Incident> told(IncidentType type, Severity least = Severity::kMinor) {
    pb::IncidentQuery query;
    query.add_chains(kChain);
    query.set_limit(kMaxReadIncidents);
    query.mutable_filter()->set_types(bit_of(type));
    query.mutable_filter()->set_least_severity(static_cast<uint32_t>(least));
    const auto list = read_incidents(machine(), query, 0);
    return {list->incidents().begin(), list->incidents().end()};
  }

  size_t pages() { return told(IncidentType::kCoverageLost, Severity::kWarning).size(); }

  void be_blind(uint64_t from, uint64_t seconds) {
    for (uint64_t second = from; second < from + seconds; ++second) append_at(second, {blind(second)});
  }
};

TEST_F(ManyTaps, V713_ThatAreDownAreFoldedByStageAndCloseNoGrowingIncident) {
  for (uint64_t second = 0; second < 30; ++second) {
    std::vector verdicts{tampered(2, second, Kind::kInject)};
    for (int server = 0; server < 60; ++server) {
      for (const char* stage : {"tagger", "exit"})
        verdicts.push_back(blind(second, fmt::format("{}[s{}]", stage, server)));
    }
    append_at(second, verdicts);
  }
  EXPECT_THAT(told(IncidentType::kTampering), SizeIs(1));
  EXPECT_EQ(pages(), kMaxOpenPlaces + 2);
  std::map<std::string, uint64_t> blocks;
  for (const pb::Incident& each : told(IncidentType::kCoverageLost)) blocks[each.where()] += each.blocks();
  EXPECT_EQ(blocks["tagger"], 30 * (60 - kMaxOpenPlaces / 2));
}

TEST_F(ManyTaps, V713_FindingsAtAnyNumberOfPlacesAreAllInFewIncidents) {
  for (uint64_t second = 0; second < 3; ++second) {
    std::vector<Verdict> verdicts;
    for (uint64_t place = 0; place < 500; ++place) {
      verdicts.push_back(tampered(2, second, Kind::kModify));
      verdicts.back().findings[0].where = fmt::format("f{}[a]>exit[b]", place);
    }
    append_at(second, verdicts);
  }
  uint64_t harmed = 0;
  for (const pb::Incident& each : told(IncidentType::kTampering)) {
    for (const pb::Incident::Finding& finding : each.findings()) harmed += finding.packets();
  }
  EXPECT_THAT(told(IncidentType::kTampering), SizeIs(2 * kMaxOpenPlaces + 1));
  EXPECT_EQ(harmed, 3 * 500 * 2);
}

TEST_F(ManyTaps, V702_WithClocksApartHideNoBlackout) {
  for (uint64_t second = 0; second < 35; ++second) {
    const Verdict verdict = second < 5 || second >= 30 ? clean(3, second) : blocked(second);
    append_at(second, {verdict, of_second_tagger(verdict, 45 * kSecond)});
  }
  const auto blackouts = told(IncidentType::kBlackout);
  ASSERT_THAT(blackouts, SizeIs(1));
  EXPECT_EQ(blackouts[0].packets(), 25 * 50);
  EXPECT_EQ(length_of(blackouts[0]), 24'900 * kMillisecond);
}

TEST_F(ManyTaps, V707_WithClocksApartFakeNoBlackout) {
  for (uint64_t second = 0; second < 30; ++second)
    append_at(second, {clean(2, second), clean(2, second), blocked(second),
                       of_second_tagger(blocked(second), 10 * kSecond)});
  for (uint64_t second = 30; second < 60; ++second) {
    Verdict passed = clean(2, second);
    passed.last_time = passed.first_time;
    append_at(second, {passed, blocked(second), of_second_tagger(blocked(second), 10 * kSecond)});
  }
  EXPECT_THAT(told(IncidentType::kBlackout), IsEmpty());
}

TEST_F(ManyTaps, V703_WithClocksApartSplitNoIncidentAndKeepTheirOwnDates) {
  for (uint64_t second = 0; second < 25; ++second) {
    Verdict busy = of_second_tagger(clean(2, second), -130 * kSecond);
    busy.packets = 10'000;
    append_at(second, {busy});
    append_at(second, {tampered(2, second)});
  }
  EXPECT_THAT(told(IncidentType::kDrop), SizeIs(1));
  EXPECT_THAT(told(IncidentType::kDrop, Severity::kWarning), IsEmpty());
  EXPECT_EQ(machine().chain(kChain).head().latest().drop(), clean(2, 24).last_time);
  pb::VerdictQuery query;
  query.set_chain(kChain);
  query.set_limit(1);
  EXPECT_EQ(decode_page(read_verdicts(machine(), query, 0)->page())->at(0).first_time,
            kStart - 130 * kSecond);
}

TEST_F(ManyTaps, N8026_ATaggerThatReturnsWithOldBlocksEndsNoBlackout) {
  const auto silence = [](uint64_t second) { return of_second_tagger(blind(second, "tagger[b]"), 0); };
  for (uint64_t second = 0; second < 50; ++second)
    append_at(second, {second < 40 ? clean(2, second) : silenced(second), silence(second)});
  append_at(50, {of_second_tagger(clean(2, 0), 0), of_second_tagger(clean(2, 1), 0)});
  for (uint64_t second = 50; second < 60; ++second) append_at(second, {silenced(second)});
  ASSERT_THAT(told(IncidentType::kBlackout), SizeIs(1));
  EXPECT_EQ(told(IncidentType::kBlackout)[0].packets(), 20 * 25);
}

TEST_F(ManyTaps, N8023_ATaggerThatReturnsWithOldBlocksResetsNothing) {
  for (uint64_t second = 0; second < 130; ++second)
    append_at(second, {clean(2, second), of_second_tagger(blind(second, "tagger[b]"), 0)});
  append_at(130, {tampered(2, 130, Kind::kModify)});
  append_at(131, {of_second_tagger(clean(2, 0), 0)});
  const pb::ChainHead& head = machine().chain(kChain).head();
  EXPECT_EQ(head.latest().tampering(), clean(2, 130).last_time);
  EXPECT_EQ(head.minute_before().clean(), 60 * 25);
  append_at(139, {tampered(2, 139, Kind::kModify)});
  EXPECT_THAT(told(IncidentType::kTampering), SizeIs(1));
}

TEST_F(ManyTaps, N8027_ADeadTaggerHidesNoBlackoutOfAQuietChain) {
  for (uint64_t second = 0; second < 20; ++second)
    append_at(second, {second < 5 ? clean(2, second) : silenced(second, "firewall", 10),
                       of_second_tagger(blind(second, "tagger[b]"), 0)});
  ASSERT_THAT(told(IncidentType::kBlackout), SizeIs(1));
  EXPECT_EQ(told(IncidentType::kBlackout)[0].packets(), 150);
}

TEST_F(ManyTaps, N8021_FunctionsThatAreDeadInTurnEachHaveTheirBlackout) {
  for (uint64_t second = 0; second < 16; ++second)
    append_at(second, {second < 5 ? clean(2, second) : silenced(second, second < 8 ? "firewall" : "ips")});
  std::map<std::string, uint64_t> packets;
  for (const pb::Incident& each : told(IncidentType::kBlackout)) packets[each.where()] += each.packets();
  EXPECT_THAT(packets, testing::ElementsAre(testing::Pair("firewall", 75), testing::Pair("ips", 200)));
}

// Each of its blocks lasts 0.9 s.
Verdict lasting(Verdict verdict) {
  verdict.last_time = verdict.first_time + 900 * kMillisecond;
  return verdict;
}

TEST_F(ManyTaps, N8020_WhatGoesPastASilentFunctionDoesNotEndItsBlackout) {
  for (uint64_t second = 0; second < 30; ++second) {
    std::vector<Verdict> verdicts{lasting(clean(2, second))};
    if (second >= 5 && second < 13) verdicts.push_back(lasting(silenced(second, "ips")));
    if (second >= 8) verdicts.emplace_back(lasting(blocked(second))).flow = 4;
    append_at(second, verdicts);
  }
  const std::vector<pb::Incident> blackouts = told(IncidentType::kBlackout);
  ASSERT_THAT(blackouts, SizeIs(1));
  EXPECT_EQ(blackouts[0].where(), "ips");
  EXPECT_GE(blackouts[0].packets(), 6 * 25);
  EXPECT_GE(blackouts[0].first_time(), kStart + 5 * kSecond);
  EXPECT_LT(blackouts[0].last_time(), kStart + 13 * kSecond);
}

// It lets a packet out every few seconds, and blocks all the others.
TEST_F(ManyTaps, N8020_SilencesWithAPauseBetweenThemMakeNone) {
  for (uint64_t second = 0; second < 30; ++second) {
    std::vector<Verdict> verdicts{lasting(clean(2, second))};
    if (second % 2 == 1) verdicts.insert(verdicts.begin(), lasting(silenced(second)));
    append_at(second, verdicts);
  }
  EXPECT_THAT(told(IncidentType::kBlackout), IsEmpty());
}

TEST_F(ManyTaps, Open_N8020_NorIfBothShareTheirBlocks) {
  for (uint64_t second = 0; second < 20; ++second) {
    Verdict pooled = lasting(second < 5 ? clean(3, second) : silenced(second, "ips"));
    pooled.packets += 5;
    append_at(second, {pooled});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(told(IncidentType::kBlackout), SizeIs(1)), "size");
}

TEST_F(ManyTaps, N8028_NoServiceCountsAsPassedBeforeOneIsKnown) {
  for (uint64_t second = 0; second < 10; ++second) {
    Verdict verdict = second < 5 ? clean(3, second) : blocked(second);
    verdict.service = second < 5 ? kUnsureService : second < 7 ? 443 : kUnsureService;
    append_at(second, {verdict});
  }
  EXPECT_THAT(told(IncidentType::kBlackout), IsEmpty());
  EXPECT_THAT(told(IncidentType::kAllBlocked), SizeIs(1));
}

TEST_F(ManyTaps, N8025_AConnectionsLaterPagesHaveItsFlowAtEachTagger) {
  for (uint64_t second = 0; second < 2; ++second) {
    for (LogId log = 1; log <= 6; ++log) {
      Verdict verdict = clean(2, second);
      verdict.log = log;
      verdict.connection = connection_of(2);
      append_at(second, {verdict});
    }
  }
  pb::VerdictQuery query;
  query.set_chain(kChain);
  query.set_from(6);
  query.set_limit(100);
  query.mutable_filter()->set_flows_of(pack(connection_of(2)));
  EXPECT_THAT(*decode_page(read_verdicts(machine(), query, 0)->page()), SizeIs(6));
}

TEST_F(ManyTaps, U42_TwoShortRestartsAreNoWarning) {
  be_blind(100, 2);
  be_blind(119, 2);
  EXPECT_THAT(told(IncidentType::kCoverageLost), SizeIs(1));
  EXPECT_EQ(pages(), 0);
}

TEST_F(ManyTaps, Q11_ShortSpellsAddUpAcrossIncidents) {
  be_blind(0, 7);
  EXPECT_EQ(pages(), 0);
  be_blind(47, 7);
  EXPECT_EQ(pages(), 1);
  be_blind(1000, 7);  // They have been forgotten.
  EXPECT_EQ(pages(), 1);
}

TEST_F(ManyTaps, Q11_AnOccasionalMulticastAddsUpToNoWarning) {
  for (uint64_t second = 0; second < 3600; second += 40) {
    Verdict flooded = blind(second);
    flooded.reason = Reason::kMisaddressed;
    append_at(second, {flooded});
  }
  EXPECT_EQ(pages(), 0);
}

TEST_F(ManyTaps, Q11_ASuspectRecordPagesHoweverShortItIs) {
  Verdict suspect = blind(5);
  suspect.suspect = true;
  append_at(5, {suspect});
  EXPECT_EQ(pages(), 1);
}

TEST_F(ManyTaps, V704_ALabelledFindingIsNoneForTheAlerts) {
  Verdict copied = tampered(2, 0, Kind::kInject);
  copied.findings[0].switched = true;
  append_at(0, {copied, tampered(2, 1)});
  EXPECT_THAT(machine().meta().found_at(), SizeIs(1));
}

}  // namespace
}  // namespace cw::ledger::test
