#include "verify/notes.h"

#include <gmock/gmock.h>

#include "base/verdict_text.h"

namespace cw::verify::notes_test {
namespace {

TEST(Notes, ATamperedBlockKeepsItsSilentFunctionForTheLedgerAlone) {
  Notes notes;
  notes.add({Kind::kDrop, 1, "tagger>ips"});
  notes.doubt(Reason::kFunctionSilent, "ips");
  Verdict verdict;
  notes.tell_findings(verdict);
  EXPECT_EQ(verdict.outcome, Outcome::kTampered);
  EXPECT_EQ(verdict.reason, Reason::kFunctionSilent);
  EXPECT_EQ(verdict.where, "ips");
  std::string json;
  append_json(json, "web", verdict);
  EXPECT_THAT(json, testing::Not(testing::ContainsRegex("function_silent|\"ips\"")));
}

TEST(Notes, ASequelIsShownAndNotCounted) {
  Notes notes;
  notes.add({Kind::kDrop, 1, "ips>exit"});
  notes.add({.kind = Kind::kDrop, .where = "ips>exit", .sequels = 1});
  Verdict verdict;
  notes.tell_findings(verdict);
  std::string json;
  append_json(json, "web", verdict);
  EXPECT_THAT(json, testing::HasSubstr(R"("packets":1,"where":"ips>exit","sequels":1)"));
}

TEST(Notes, TheReasonDoesNotDependOnTheOrderOfTheDoubts) {
  std::array reasons{Reason::kTapOverflow, Reason::kTapBlind, Reason::kIdenticalCopies,
                     Reason::kFunctionSilent};
  do {
    Notes notes;
    for (const Reason reason : reasons) notes.doubt(reason);
    Verdict verdict;
    notes.tell_doubt(verdict);
    EXPECT_EQ(verdict.reason, Reason::kTapOverflow);
  } while (std::ranges::next_permutation(reasons).found);
}

}  // namespace
}  // namespace cw::verify::notes_test
