// What a ledger refuses to save, and what it makes of such a thing if its log has it already.

#include <bit>
#include <nlohmann/json.hpp>

#include "base/verdict_text.h"
#include "ledger/command.h"
#include "ledger/incident_writer.h"
#include "ledger/patch.h"
#include "ledger/write_check.h"
#include "ledger/write_queue.h"
#include "raft/tuning.h"
#include "tests/ledger/fixture.h"

namespace cw::ledger::test {
namespace {

using testing::HasSubstr;

constexpr auto kNoSuchReason = std::bit_cast<Reason>(uint8_t{31});

class Limits : public testing::Test, public Ledger {
 protected:
  static std::string refusal_of(const pb::LedgerCommand& command) {
    WriteCheck limits;
    for (const pb::LedgerCommand::Write& write : command.writes()) {
      if (const Status passed = limits.check(write); !passed) return passed.error().message;
    }
    return "";
  }
  std::string refusal_of(const Verdict& verdict) { return refusal_of(append_command({verdict})); }

  pb::LedgerCommand with_checkpoint(size_t bytes, ChainId chain = kChain) {
    pb::LedgerCommand command = append_command({}, chain);
    command.mutable_writes(0)->mutable_append()->set_checkpoint(std::string(bytes, 'x'));
    return command;
  }

  pb::VerdictSlice read() {
    pb::VerdictQuery query;
    query.set_chain(kChain);
    query.set_limit(kMaxReadVerdicts);
    return *read_verdicts(machine(), query, 0);
  }
};

Verdict with_alternatives(size_t count, uint64_t block = 0) {
  Verdict verdict = tampered(kPoolFlow, block);
  for (size_t i = 0; i < count; ++i)
    verdict.findings[0].others.push_back({Kind::kModify, fmt::format("{}-{}", block, i)});
  return verdict;
}

TEST_F(Limits, ACommandWithTooManyWritesOrBytesIsNotUnpacked) {
  pb::LedgerCommand command;
  for (int i = 0; i < kMaxWrites; ++i) *command.add_writes() = claim_command(1, 1, i).writes(0);
  EXPECT_TRUE(parse_command(pack_command(command)));
  EXPECT_TRUE(parse_command(command.SerializeAsString()));
  *command.add_writes() = command.writes(0);
  EXPECT_EQ(parse_command(pack_command(command)).error().code, Code::kLimit);
  EXPECT_EQ(parse_command(command.SerializeAsString()).error().code, Code::kLimit);
  EXPECT_EQ(parse_command(with_checkpoint(raft::kMaxCommandBytes).SerializeAsString()).error().code,
            Code::kLimit);
}

// The malformed end would be the complaint if it were reached.
TEST_F(Limits, UnpackingStopsAtTheLimit) {
  pb::LedgerCommand command;
  command.set_packed(std::string(3000, 0) + "\xff");
  EXPECT_EQ(parse_command(command.SerializeAsString()).error().code, Code::kLimit);
  std::string unpacked;
  for (int i = 0; i < 1000; ++i) unpacked += std::string("\x1a\0", 2);
  EXPECT_EQ(parse_command(unpacked + "\xff").error().code, Code::kLimit);
}

TEST_F(Limits, ACommandHasOneWriteForAChain) {
  pb::LedgerCommand command = claim_command(1, 1);
  *command.add_writes() = command.writes(0);
  EXPECT_THAT(refusal_of(command), HasSubstr("two writes"));
}

TEST_F(Limits, MarksAndCheckpointsAreBoundedHoweverSmallTheirPatches) {
  EXPECT_EQ(refusal_of(with_checkpoint(kMaxCheckpointBytes)), "");
  EXPECT_NE(refusal_of(with_checkpoint(kMaxCheckpointBytes + 1)), "");
  const std::string mark(kMaxMarkBytes + 1, 'x');
  pb::LedgerCommand command = append_command({});
  command.mutable_writes(0)->mutable_append()->set_relative(true);
  command.mutable_writes(0)->mutable_append()->set_mark(make_patch(mark, mark));
  EXPECT_NE(refusal_of(command), "");
}

TEST_F(Limits, AVerdictThatReadersCouldNotTakeIsRefused) {
  EXPECT_EQ(refusal_of(with_alternatives(kMaxAlternatives)), "");
  const std::vector<void (*)(Verdict&)> spoilers{
      [](Verdict& verdict) { verdict = with_alternatives(kMaxAlternatives + 1); },
      [](Verdict& verdict) { verdict.findings.resize(kMaxPageFindings + 1); },
      [](Verdict& verdict) { verdict.findings[0].where.resize(kMaxPlaceBytes + 1); },
      [](Verdict& verdict) { verdict.findings[0].connection->family = 5; },
      [](Verdict& verdict) { verdict.reason = kNoSuchReason; },
      [](Verdict& verdict) { verdict.blocks_before = 1; },
      [](Verdict& verdict) { verdict.block = UINT64_MAX, verdict.blocks_after = 1; }};
  for (const auto& spoil : spoilers) {
    Verdict verdict = tampered(kPoolFlow, 0);
    spoil(verdict);
    EXPECT_NE(refusal_of(verdict), "") << &spoil - spoilers.data();
  }
}

TEST_F(Limits, ARangeIsNotJudgedByTheBlockNumbersOfARelativePage) {
  for (const uint64_t last_saved : {7, 8}) {
    Verdict verdict = tampered(kPoolFlow, 7);
    verdict.blocks_before = verdict.blocks_after = 1;
    PageContext context{.block = last_saved};
    pb::LedgerCommand command = append_command({});
    pb::LedgerCommand::Append& write = *command.mutable_writes(0)->mutable_append();
    write.set_relative(true);
    write.set_mark(make_patch("", "mark"));
    write.set_page(encode_page({&verdict, 1}, context));
    EXPECT_EQ(refusal_of(command), "") << last_saved;
  }
}

// A page has the name once, and every verdict that is read from it has a copy.
TEST_F(Limits, VerdictsAreWeighedAsTheyAreWhenUnpacked) {
  Verdict verdict = clean(kPoolFlow, 0);
  verdict.policy_drops = 1;
  verdict.dropped_by.assign(kMaxPlaceBytes, 'x');
  const size_t most = kMaxCommandWeight / bytes_at_most(verdict);
  EXPECT_EQ(refusal_of(append_command(std::vector(most, verdict))), "");
  EXPECT_THAT(refusal_of(append_command(std::vector(most + 1, verdict))), HasSubstr("when unpacked"));
}

// A replica changes some 200,000 rows a second. These are the verdicts that change the most for their bytes.
TEST_F(Limits, NoCommandHoldsTheThreadForLongerThanItsFollowersAreToldToWait) {
  constexpr Nanos kPerRow = kSecond / 200'000;
  for (const bool named : {false, true}) {
    for (const bool found : {false, true}) {
      std::vector<Verdict> verdicts;
      for (size_t weight = 0; weight < kMaxCommandWeight - 1000; weight += bytes_at_most(verdicts.back())) {
        Verdict& verdict = verdicts.emplace_back(clean((verdicts.size() + 1) * kBucketFlows, 0));
        verdict.last_time = verdict.first_time;
        if (named) verdict.connection = connection_of(verdicts.size());
        if (found) verdict.outcome = Outcome::kTampered;
        if (found) verdict.findings = {{Kind::kDrop, 1, "", verdict.connection}};
      }
      Ledger ledger((Layout()));
      ledger.append(verdicts);
      const auto ticks =
          std::min<Nanos>(encode_page(verdicts).size() / raft::kBytesPerBusyTick, raft::kSilenceTicks);
      EXPECT_LT(static_cast<Nanos>(ledger.store().largest_write) * kPerRow, ticks * raft::kTick / 2)
          << named << found;
    }
  }
}

TEST_F(Limits, AVerifierFillsNoCommandPastTheWeight) {
  WriteQueue queue;
  for (ChainId chain = 1; chain <= 3; ++chain)
    queue.push("tenant", append_command({}, chain).writes(0), kMaxCommandWeight / 2);
  EXPECT_EQ(queue.take().command.writes_size(), 2);
  EXPECT_EQ(queue.take().command.writes_size(), 1);
}

TEST_F(Limits, SavedRepeatsOfAClaimGetASmallAnswer) {
  append({});
  write(with_checkpoint(1 << 20));
  pb::LedgerCommand command = claim_command(2, 2);
  for (int i = 1; i < 300; ++i) *command.add_writes() = command.writes(0);
  const pb::LedgerResult result = apply(command);
  EXPECT_EQ(result.writes(0).checkpoint().size(), 1 << 20);
  EXPECT_LT(result.ByteSizeLong(), 10 << 20);
}

TEST_F(Limits, ClaimsThatDoNotFitOneAnswerSucceedWhenMadeAgain) {
  pb::LedgerCommand claims;
  for (ChainId chain = 1; chain <= 12; ++chain) {
    append({}, chain);
    write(with_checkpoint(kMaxCheckpointBytes, chain));
    claims.MergeFrom(claim_command(2, 2, chain));
  }
  const pb::LedgerResult result = apply(claims);
  EXPECT_LT(result.ByteSizeLong(), 16 << 20);
  EXPECT_THAT(result.writes(11).refusal(), HasSubstr("no room"));
  EXPECT_EQ(write(claim_command(2, 2, 12)).checkpoint().size(), kMaxCheckpointBytes);
}

TEST_F(Limits, ASavedCommandThatCannotBeParsedChangesNothing) {
  raft::Batch changes;
  EXPECT_FALSE(machine().apply("\xff", changes));
  EXPECT_TRUE(changes.changes().empty());
}

TEST_F(Limits, SavedAlternativesWithoutEndMakeASmallVerdictAndIncident) {
  append({with_alternatives(5000)});
  for (uint64_t block = 1; block < 10; ++block) append({with_alternatives(kMaxAlternatives, block)});
  EXPECT_EQ(decode_page(read().page())->front().findings[0].others.size(), kMaxAlternatives);
  const pb::Incident& incident = machine().chain(kChain).head().open_incidents(0);
  EXPECT_LT(incident.ByteSizeLong(), kMaxIncidentBytes);
  EXPECT_EQ(incident.findings(0).packets(), 20);
  EXPECT_EQ(incident.findings(0).others().rbegin()->where(), kElsewhere);
}

TEST_F(Limits, ASavedVerdictWithAnUnknownReasonOrRangeIsShownAsReadersExpect) {
  Verdict verdict = unverifiable(kPoolFlow, 1, kNoSuchReason);
  verdict.blocks_before = 2;
  append({verdict});
  std::string json;
  append_json(json, "web", decode_page(read().page())->front());
  const Result<Verdict> shown = verdict_from_json(nlohmann::json::parse(json));
  ASSERT_TRUE(shown) << shown.error().message;
  EXPECT_EQ(shown->reason, Reason::kNoEvidence);
  EXPECT_EQ(shown->blocks_before, 1);
}

TEST_F(Limits, AReadOfLargeVerdictsStopsAtAFewMegabytes) {
  Verdict verdict = tampered(kPoolFlow, 0);
  verdict.findings[0].others.assign(kMaxAlternatives, {Kind::kModify, std::string(kMaxPlaceBytes, 'x')});
  for (; verdict.block < 40; ++verdict.block) append({verdict});
  EXPECT_LT(read().page().size(), 8 << 20);
  EXPECT_GT(read().to(), 0);
}

TEST_F(Limits, AStoreWithAMissingStepIsCondemned) {
  Ledger ledger((Layout()));
  ledger.append({clean(kPoolFlow, 0)});
  for (uint64_t block = 1; block < 3; ++block) ledger.append_as_step(clean(kPoolFlow, block));
  ledger.machine().reload();
  ASSERT_TRUE(ledger.store().failure());
  raft::Batch hole;
  hole.erase(RowKey(Table::kStep, kChain) / 2);
  ASSERT_TRUE(ledger.store().write(hole));
  ledger.machine().reload();
  EXPECT_FALSE(ledger.store().failure());
}

}  // namespace
}  // namespace cw::ledger::test
