#include "verify/notes.h"

#include <gmock/gmock.h>

#include "base/verdict_text.h"

namespace cw::verify {
namespace {

TEST(Notes, ATamperedBlockKeepsItsSilentFunctionForTheLedgerAlone) {
  pb::Chain chain;
  chain.add_functions()->set_name("ips");
  Notes notes;
  notes.add({.type = Ruling::Type::kFinding, .harms = {{Kind::kDrop, 0}}}, std::nullopt);
  notes.add({.reason = Reason::kFunctionSilent, .where = 1}, std::nullopt);
  Verdict verdict;
  ASSERT_TRUE(notes.decide(Layout(chain), verdict));
  EXPECT_EQ(verdict.outcome, Outcome::kTampered);
  EXPECT_EQ(verdict.reason, Reason::kFunctionSilent);
  EXPECT_EQ(verdict.where, "ips");
  notes.count_policy(Layout(chain), verdict);
  EXPECT_EQ(verdict.silenced, 1);
  std::string json;
  append_json(json, "web", verdict);
  EXPECT_THAT(json, testing::Not(testing::ContainsRegex("function_silent|\"ips\"")));
}

}  // namespace
}  // namespace cw::verify
