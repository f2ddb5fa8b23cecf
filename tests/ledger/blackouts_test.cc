#include <random>

#include "ledger/incidents.h"
#include "ledger/severity.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

using Span = std::pair<Nanos, Nanos>;  // In milliseconds from kStart.
using testing::ElementsAre;
using testing::IsEmpty;

// Each runs on this release's commands, and on those that an earlier one logged.
class Blackouts : public testing::TestWithParam<bool>, public Ledger {
 protected:
  static bool is_stamped() { return GetParam(); }

  // They arrive as the last one closes.
  void append(const std::vector<Verdict>& verdicts) {
    pass_time(verdicts.back().last_time - kStart);
    Ledger::append(verdicts);
  }

  void pass_time(Nanos to) {
    now_ = std::max(now_, to);
    if (is_stamped()) set_time(now_, kStart + now_);
  }

  Verdict passed(Nanos first, Nanos last, uint64_t flow = 2) {
    Verdict verdict = clean(flow, next_block_[flow]++);
    verdict.service = service_;
    verdict.first_time = kStart + first * kMillisecond;
    verdict.last_time = kStart + last * kMillisecond;
    return verdict;
  }

  Verdict blocked(Nanos first, Nanos last) {
    Verdict verdict = passed(first, last, 3);
    verdict.policy_drops = verdict.packets;
    verdict.dropped_by = "firewall";
    return verdict;
  }

  void block(Nanos from, Nanos to) {
    for (; from < to; from += 100) append({blocked(from, from + 100)});
  }

  // By a leader to which the chain is current, or is not.
  void look(Nanos at, bool current = true) {
    pb::LedgerCommand command;
    command.set_format(kFormat);
    pass_time(at * kMillisecond);
    pb::LedgerCommand::Tick& tick = *command.mutable_tick();
    if (is_stamped()) {
      (*tick.mutable_ages())[kChain] = current ? kBehindAfter / kMillisecond : kUnknownAge;
    } else {
      tick.set_wall(kStart + now_);
      (*tick.mutable_clocks())[kChain].set_unseen(!current);
    }
    apply(command);
  }

  std::vector<Span> told(IncidentType type = IncidentType::kBlackout, Severity least = Severity::kInfo) {
    pb::IncidentQuery query;
    query.add_chains(kChain);
    query.set_limit(kMaxReadIncidents);
    query.mutable_filter()->set_types(bit_of(type));
    query.mutable_filter()->set_least_severity(static_cast<uint32_t>(least));
    const auto list = read_incidents(machine(), query, 0);
    std::vector<Span> spans;
    for (const pb::Incident& each : list->incidents())
      spans.emplace_back((each.first_time() - kStart) / kMillisecond,
                         (each.last_time() - kStart) / kMillisecond);
    std::ranges::sort(spans);
    return spans;
  }

  std::map<uint64_t, uint64_t> next_block_;
  Nanos now_ = 0;
  uint16_t service_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Stamped, Blackouts, testing::Bool());

TEST_P(Blackouts, APacketThatPassedCountsThoughItIsListedLate) {
  append({passed(0, 0)});
  block(0, 3300);
  append({passed(1800, 1800)});
  EXPECT_THAT(told(), IsEmpty());
}

TEST_P(Blackouts, LieBetweenThePacketsThatPassed) {
  append({passed(0, 0)});
  block(0, 3600);
  append({passed(2100, 2100)});
  block(3600, 7000);
  append({passed(6900, 7000), passed(6000, 7100, 4)});
  EXPECT_THAT(told(), ElementsAre(Span(0, 2100), Span(2100, 6000)));
}

TEST_P(Blackouts, AShortOneIsToldOnceNoBlockCanSpoilIt) {
  append({passed(0, 100)});
  block(100, 2200);
  append({passed(2200, 2300)});
  EXPECT_THAT(told(), IsEmpty());
  append({passed(2300, 3700)});
  EXPECT_THAT(told(), ElementsAre(Span(100, 2200)));
}

TEST_P(Blackouts, OneThatNoVerdictFollowsIsToldOnceTheChainIsCurrentPastIt) {
  append({passed(0, 100)});
  block(100, 3100);
  look(5000);
  look(10'000, /*current=*/false);
  EXPECT_THAT(told(), IsEmpty());
  look(15'000);
  EXPECT_THAT(told(), ElementsAre(Span(100, 3100)));
  machine().reload();
  append({passed(20'000, 20'100)});
  EXPECT_THAT(told(), ElementsAre(Span(100, 3100)));
}

TEST_P(Blackouts, SilenceTellsOneThatHasEndedAndLengthensNone) {
  append({passed(0, 100)});
  block(100, 2200);
  append({passed(2200, 2200)});
  block(2200, 3000);
  look(60'000);
  EXPECT_THAT(told(), ElementsAre(Span(100, 2200)));
}

TEST_P(Blackouts, ReachIntoTheBlocksAtTheirEnds) {
  const auto partly = [&](Nanos first, uint32_t head, uint32_t tail) {
    Verdict verdict = passed(first, first + 1500);
    verdict.dark_head = {head / 100, head * 1000};
    verdict.dark_tail = {tail / 100, tail * 1000};
    verdict.policy_drops = verdict.dark_head.packets + verdict.dark_tail.packets;
    verdict.dropped_by = "firewall";
    return verdict;
  };
  append({partly(0, 0, 1000), partly(1500, 1100, 300)});
  append({blocked(3000, 4500), partly(4500, 100, 0)});  // This one lasts 1.9 s.
  append({partly(6000, 0, 1400), passed(6900, 6900, 4), partly(7500, 1300, 0), passed(9000, 10'500)});
  EXPECT_THAT(told(), ElementsAre(Span(500, 2600)));
}

TEST_P(Blackouts, OneIsToldHoweverLongTheChainWasQuietAndWhateverWasToldBefore) {
  append({passed(0, 100), blocked(40'000, 40'100)});
  block(100'000, 104'000);
  block(200'000, 204'000);
  append({passed(300'000, 300'100)});
  block(400'000, 404'000);
  EXPECT_THAT(told(), ElementsAre(Span(100'000, 104'000), Span(200'000, 204'000), Span(400'000, 404'000)));
}

class NewBlackouts : public Blackouts {
 protected:
  void burst(Nanos at, const char* by = "firewall") {
    Verdict verdict = blocked(at, at + 1000);
    verdict.dropped_by = by;
    append({verdict});
    look(at + 10'000);
  }
};

INSTANTIATE_TEST_SUITE_P(Stamped, NewBlackouts, testing::Values(true));

TEST_P(NewBlackouts, BurstsAddUpHoweverFarApart) {
  append({passed(0, 100)});
  for (Nanos at = 33'000; at <= 132'000; at += 33'000) burst(at);
  EXPECT_THAT(told(), ElementsAre(Span(33'000, 133'000)));
}

TEST_P(NewBlackouts, BurstsDoNotAddUpAcrossAPassAGapOrAnotherFunction) {
  append({passed(0, 100)});
  burst(40'000);
  append({passed(60'000, 60'100)});
  burst(80'000);
  burst(120'000, "ips");
  append(
      {{.first_time = kStart, .last_time = kStart, .reason = Reason::kTaggerRestarted, .open_ended = true}});
  burst(160'000, "ips");
  EXPECT_THAT(told(), IsEmpty());
}

TEST_P(NewBlackouts, AScanIsNoneUntilAServiceThatPassedIsBlocked) {
  service_ = 53;
  append({passed(0, 100)});
  service_ = 2001;
  block(100, 8000);
  for (const Nanos at : {50'000, 100'000}) burst(at);
  EXPECT_THAT(told(), IsEmpty());
  machine().reload();
  service_ = 53;
  block(200'000, 204'000);
  EXPECT_THAT(told(), ElementsAre(Span(200'000, 204'000)));
}

TEST_P(NewBlackouts, G17_NewServicesThatAreAllBlockedAreToldAsThat) {
  service_ = 53;
  append({passed(0, 100)});
  service_ = 2001;
  block(100, 8000);
  EXPECT_THAT(told(IncidentType::kAllBlocked), ElementsAre(Span(100, 8000)));
  EXPECT_THAT(told(IncidentType::kAllBlocked, Severity::kWarning), IsEmpty());
  machine().reload();
  block(8000, 11'000);
  EXPECT_THAT(told(IncidentType::kAllBlocked, Severity::kWarning), ElementsAre(Span(100, 11'000)));
  EXPECT_THAT(told(), IsEmpty());
  service_ = 53;
  block(11'000, 11'100);
  EXPECT_THAT(told(), ElementsAre(Span(100, 11'100)));
  EXPECT_THAT(told(IncidentType::kAllBlocked), IsEmpty());
}

TEST_P(NewBlackouts, G17_AndSoAreTheirBursts) {
  service_ = 53;
  append({passed(0, 100)});
  service_ = 2001;
  for (const Nanos at : {50'000, 100'000, 150'000}) burst(at);
  EXPECT_THAT(told(IncidentType::kAllBlocked), testing::SizeIs(1));
  EXPECT_THAT(told(), IsEmpty());
}

TEST_P(Blackouts, AScanIsNotJoinedToWhatIsBlockedOnceTrafficPassesAgain) {
  append({passed(0, 100), blocked(40'000, 40'100)});
  append({blocked(100'100, 100'200)});
  append({passed(100'300, 100'400)});
  append({passed(100'000, 101'400, 4)});
  append({passed(101'400, 102'900), blocked(140'000, 140'100), passed(200'000, 201'500)});
  look(300'000);
  EXPECT_THAT(told(), IsEmpty());
}

TEST_P(Blackouts, OnlyABlockOfKnownContentsShowsThatTrafficWasPassing) {
  Verdict blind = passed(0, 100);
  blind.outcome = Outcome::kUnverifiable;
  blind.reason = Reason::kTapBlind;
  Verdict bypassed = passed(5000, 5100);
  bypassed.outcome = Outcome::kTampered;
  bypassed.findings = {{Kind::kReroute, bypassed.packets, "firewall"}};
  append({blind});
  block(100, 5000);
  append({bypassed});
  block(5100, 10'000);
  EXPECT_THAT(told(), IsEmpty());
}

TEST_P(Blackouts, ABlockThatMetASilenceMayHoldPacketsThatPassed) {
  const auto silent = [&](Nanos first, uint32_t kept) {
    Verdict verdict = passed(first, first + 1500);
    verdict.outcome = Outcome::kUnverifiable;
    verdict.reason = Reason::kFunctionSilent;
    verdict.silenced = kept;
    return verdict;
  };
  append({passed(0, 0), silent(0, 20), silent(1500, 5), silent(3000, 20), silent(4500, 24)});
  EXPECT_THAT(told(), IsEmpty());
  append({silent(6000, 25), silent(7500, 25), silent(9000, 25)});
  EXPECT_THAT(told(), ElementsAre(Span(6000, 10'500)));
}

TEST_P(Blackouts, AreFoundAfterTheClockHasGoneBack) {
  append({passed(20'000, 20'100), passed(0, 100)});
  block(100, 4000);
  EXPECT_THAT(told(), ElementsAre(Span(100, 4000)));
}

TEST_P(Blackouts, AreExactlyTheGapsOfTwoSecondsInWhateverOrderBlocksClose) {
  std::mt19937 random(1);
  std::multimap<Nanos, Span> by_close;  // A packet that passed has a span of no length.
  std::vector<Span> gaps;
  Nanos time = 0;
  for (int i = 0; i < 200; ++i) {
    by_close.emplace(time + (i == 0 ? 0 : random() % 1500), Span(time, time));
    const Nanos gap = i == 199 ? 0 : 100 + random() % 3500;
    if (gap >= 2000) gaps.emplace_back(time, time + gap);
    time += gap;
  }
  for (Nanos at = 0; at < time + 1900; at += 100) by_close.insert({at + 100, {at, at + 100}});
  for (const auto& [close, span] : by_close)
    append({span.first == span.second ? passed(span.first, span.first) : blocked(span.first, span.second)});
  EXPECT_EQ(told(), gaps);
}

}  // namespace
}  // namespace cw::ledger::test
