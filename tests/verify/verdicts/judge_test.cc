// The findings of blocks that get no verdict of their own.
#include "verify/judge.h"

#include <gmock/gmock.h>

namespace cw::verify {
namespace {

class HomelessFindings : public testing::Test {
 protected:
  static constexpr LogId kLog = 2;
  static constexpr Nanos kLast = 5 * kSecond;
  static constexpr Nanos kCalledComplete = 10 * kSecond;

  HomelessFindings() {
    notebook_.of(home).add({.type = Ruling::Type::kFinding, .harms = {{Kind::kDrop, 0}}}, std::nullopt);
  }

  // The verdicts that have findings.
  std::vector<Verdict> told(Round round, Nanos wall_step = 0) {
    round.log = kLog;
    round.last = round.open_from = kLast;
    judge_.open(std::move(round));
    std::vector<Verdict> verdicts;
    size_t room = SIZE_MAX;
    judge_.decide({.wall_offset = wall_step, .dealt = kForever, .resolved = kForever}, room, verdicts);
    std::erase_if(verdicts, [](const Verdict& verdict) { return verdict.findings.empty(); });
    return verdicts;
  }

  const Home home{.serial = 1, .flow = ClosedBlock::kUnknownFlow};

 private:
  Evidence evidence_{pb::Chain()};
  Notebook notebook_{2};
  Copies copies_{evidence_, notebook_};
  SumCheck sums_{evidence_.logs[0]};
  Judge judge_{evidence_,
               {.mark = {.log = kLog}, .began = kCalledComplete, .called_complete = kCalledComplete},
               notebook_,
               copies_,
               sums_};
};

TEST_F(HomelessFindings, OfALostLogLastUntilTheListWasCalledComplete) {
  Round lost{.new_log = true};
  lost.blocks.push_back({.home = home, .closed = {.last = kLast}});
  EXPECT_THAT(told(std::move(lost)),
              testing::ElementsAre(testing::Field(&Verdict::last_time, kCalledComplete)));
}

TEST_F(HomelessFindings, AreDatedByTheirBlocksClockThoughItHasSteppedSince) {
  Round round;
  round.blocks.push_back({.home = home, .closed = {.first = kLast, .last = kLast}});
  EXPECT_THAT(told(std::move(round), -3600 * kSecond),
              testing::ElementsAre(testing::Field(&Verdict::last_time, kCalledComplete)));
}

TEST_F(HomelessFindings, OfAnUnknownFlowAreStrays) {
  Round round;
  round.blocks.push_back({.home = home, .closed = {.first = kLast, .last = kLast}});
  EXPECT_THAT(told(std::move(round)), testing::ElementsAre(testing::Field(&Verdict::flow, kStrayFlow)));
}

TEST_F(HomelessFindings, OfAPoolThatTheTaggerDidNotListAreStrays) {
  Round round{.unlisted = home.serial};
  round.blocks.emplace_back();
  EXPECT_THAT(told(std::move(round)), testing::ElementsAre(testing::Field(&Verdict::flow, kStrayFlow)));
}

}  // namespace
}  // namespace cw::verify
