// The findings of blocks that get no verdict of their own.
#include "verify/judge.h"

#include <gmock/gmock.h>

#include "tap/tagger_settings.h"
#include "verify/limits.h"

namespace cw::verify::judge_test {
namespace {

using testing::ElementsAre;
using testing::Field;
using Certainty = recover::SentRun::Certainty;

class HomelessFindings : public testing::Test {
 protected:
  static constexpr LogId kLog = 2;
  static constexpr Nanos kLast = 5 * kSecond;
  static constexpr Nanos kCalledComplete = 10 * kSecond;

  explicit HomelessFindings(const Mark& mark = {.log = kLog})
      : judge_(0, mark, {layout_, assembler_, attribution_, strays, sends_}) {}

  // It is of an unknown flow.
  static std::unique_ptr<Block> harmed_block() {
    auto block = std::make_unique<Block>();
    block->origin = {0, kLast, 0};
    block->ended = block->closed.first = block->closed.last = kLast;
    block->noted().add({Kind::kDrop, 1, "tagger>exit"});
    return block;
  }

  // The verdicts once the core has given that output.
  std::vector<Verdict> all_told(Round round, LogId log, const decide::Output& output = {}) {
    round.log = log;
    round.timed = true;
    round.last = round.open_from = kLast;
    assembler_.rounds().push_back(std::move(round));
    decide::Core core(recover::shape_of(chain_), 0);
    for (const uint8_t point : {0, 1}) core.reach({point}, kCalledComplete);
    decide::Output nothing;
    core.advance(nothing);
    attribution_.add(output, core, judge_.told());

    std::vector<Verdict> verdicts;
    size_t room = SIZE_MAX;
    judge_.decide(core, room, verdicts);
    return verdicts;
  }

  // The verdicts that have findings.
  std::vector<Verdict> told(Round round, LogId log = kLog) {
    std::vector<Verdict> verdicts = all_told(std::move(round), log);
    std::erase_if(verdicts, [](const Verdict& verdict) { return verdict.findings.empty(); });
    EXPECT_EQ(judge_.take_news(), !verdicts.empty());
    return verdicts;
  }

  const Mark& mark() const { return judge_.mark(); }

  Judge& judge() { return judge_; }
  Assembler& assembler() { return assembler_; }
  Attribution& attribution() { return attribution_; }

  Strays strays{0, kCalledComplete};

 private:
  pb::Chain chain_ = tap::default_chain(1, Key{});
  Layout layout_{chain_};
  recover::Recovery recovery_{chain_, {}};
  Assembler assembler_{chain_, nullptr};
  ReplayedSends sends_{0};
  Attribution attribution_{layout_, recovery_, assembler_, strays, sends_};
  Judge judge_;
};

TEST_F(HomelessFindings, OfALostLogLastUntilTheListWasCalledComplete) {
  Round lost{.new_log = true};
  lost.blocks.push_back(harmed_block());
  EXPECT_THAT(told(std::move(lost)), ElementsAre(Field(&Verdict::last_time, kCalledComplete)));
}

TEST_F(HomelessFindings, AreDatedByTheirBlocksClockThoughItHasSteppedSince) {
  Round round;
  round.blocks.push_back(harmed_block());
  strays.set_wall_offset(-3600 * kSecond);
  EXPECT_THAT(told(std::move(round)), ElementsAre(Field(&Verdict::last_time, kCalledComplete)));
}

TEST_F(HomelessFindings, OfAnUnknownFlowAreStrays) {
  Round round;
  round.blocks.push_back(harmed_block());
  EXPECT_THAT(told(std::move(round)), ElementsAre(Field(&Verdict::flow, kStrayFlow)));
}

TEST_F(HomelessFindings, OfAPoolThatTheTaggerDidNotListAreStrays) {
  EXPECT_THAT(told({.unlisted = harmed_block()}), ElementsAre(Field(&Verdict::flow, kStrayFlow)));
}

using Judging = HomelessFindings;

TEST_F(Judging, N1420_TheMarkWaitsForTheCoreAtANewLog) {
  told({.new_log = true, .first_number = 3, .ended = kLast});
  EXPECT_EQ(mark().next_block, 3);
  told({.new_log = true, .first_number = 7, .ended = kCalledComplete + kSecond});
  EXPECT_EQ(mark().next_block, 3);
}

TEST_F(Judging, N1421_ANewLogsMarkAllowsForTheClocksError) {
  told({.new_log = true, .ended = kLast}, kLog + 1);
  EXPECT_EQ(mark().last_time, kLast - kClockError);
}

TEST_F(Judging, N1244_ALostRunKeepsTheChainFromBeingCalledComplete) {
  assembler().deal({.count = 1, .first = kLast, .last = kLast, .certainty = Certainty::kGuessed});
  EXPECT_LE(assembler().oldest_last(), kLast);
}

TEST_F(Judging, N1422_ALostRunIsOfUnknownContentsToTheNextOwnerToo) {
  assembler().deal({.count = 1, .first = kLast, .last = kLast, .certainty = Certainty::kGuessed});
  Checkpoint saved;
  attribution().save(saved, kLast, 0);
  attribution().inherit(std::move(saved), kLast);
  Block recovered;
  recovered.origin = {0, kLast, 0};
  attribution().finish(recovered, kLast);
  EXPECT_TRUE(recovered.noted().spoil());
}

// The last owner settled its first block early, so that block's verdict says nothing of the round's end.
class HeirOfAnEarlyBlock : public HomelessFindings {
 protected:
  static constexpr Tag kTag = 7;
  static constexpr Nanos kExtra = kLast + 400 * kMillisecond;

  HeirOfAnEarlyBlock() : HomelessFindings({.log = kLog, .next_block = 1, .last_time = kLast}) {}

  std::vector<Verdict> told_of_extra(decide::Cause cause) {
    judge().note_start(kLast, true);
    Round round;
    Block& block = *round.blocks.emplace_back(std::make_unique<Block>());
    block.flow = 1;
    block.origin = {0, kLast, 0};
    block.closed.tag = kTag;
    block.closed.first = block.closed.last = kLast;
    block.ended = round.ended = kLast + 600 * kMillisecond;
    return all_told(std::move(round), kLog,
                    {.excused = {{.seen = {{1}, kTag, kExtra, kExtra}, .cause = cause}}});
  }
};

TEST_F(HeirOfAnEarlyBlock, N9200_TellsADoubtAboutAnExtraPacketPastIt) {
  for (const decide::Cause cause : {decide::kOverCap, decide::kByTwin, decide::kMayBeOld}) {
    EXPECT_THAT(told_of_extra(cause),
                ElementsAre(testing::AllOf(Field(&Verdict::flow, kStrayFlow),
                                           Field(&Verdict::outcome, Outcome::kUnverifiable),
                                           Field(&Verdict::first_time, testing::Le(kExtra)),
                                           Field(&Verdict::last_time, testing::Ge(kExtra)))))
        << cause;
  }
}

}  // namespace
}  // namespace cw::verify::judge_test
