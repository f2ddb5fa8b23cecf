#include "gateway/operator/diagnosis.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "base/permissions.h"

namespace cw::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A chain of one router, with ten packets at each point.
class DiagnosisTest : public testing::Test {
 protected:
  DiagnosisTest() {
    chain.mutable_tagger()->set_node("tagger");
    chain.add_functions()->set_name("fw");
    chain.mutable_functions(0)->mutable_witness()->set_node("witness");
    chain.mutable_exit()->set_node("exit");
    see(*tagger.add_points(), "edge:rx", 64);
    see(*witness.add_points(), "a:tx mac 02:00:00:00:00:02", 64);
    see(*witness.add_points(), "b:rx", 63, 5).set_leaves(true);
    see(*exit.add_points(), "edge:tx", 63);
  }

  static pb::PointSurvey& see(pb::PointSurvey& found, const char* point, uint32_t ttl, Nanos time = 0) {
    found.set_point(point);
    found.set_packets(10);
    found.clear_samples();
    for (uint64_t name = 0; name < found.packets(); ++name) {
      pb::PointSurvey::Sample& sample = *found.add_samples();
      sample.set_name(name);
      sample.set_ttl(ttl);
      sample.set_time(time);
    }
    return found;
  }

  std::vector<std::string> problems(const std::vector<Finding>& findings = {}) const {
    const pb::ChainCheck check = diagnose(chain, {{"tagger", tagger}, {"witness", witness}, {"exit", exit}},
                                          {findings, undecided, true, unjudged});
    std::vector<std::string> texts;
    for (const pb::ChainCheck::Problem& problem : check.problems())
      texts.push_back(
          fmt::format("{} {}: {}", problem.kind(), problem.where(), fmt::join(problem.lines(), "; ")));
    return texts;
  }

  pb::Chain chain;
  std::set<std::string> undecided;
  std::map<std::string, Reason> unjudged;
  pb::TapSurvey tagger;
  pb::TapSurvey witness;
  pb::TapSurvey exit;
};

TEST_F(DiagnosisTest, RightSettingsHaveNoProblem) { EXPECT_THAT(problems(), IsEmpty()); }

TEST_F(DiagnosisTest, SwappedArmsTradeTheirHooksAndNotTheirAddresses) {
  see(*witness.mutable_points(0), "b:rx mac 02:00:00:00:00:02", 63, 5);
  see(*witness.mutable_points(1), "a:tx", 64);
  EXPECT_THAT(
      problems(),
      ElementsAre(R"(swapped_directions fw: enters = ["a:tx mac 02:00:00:00:00:02"]; leaves = ["b:rx"])"));
}

TEST_F(DiagnosisTest, TtlsShowEndsThatFaceTheWrongWay) {
  see(*tagger.mutable_points(0), "edge:tx", 63);
  see(*exit.mutable_points(0), "edge:rx", 64);
  EXPECT_THAT(problems(), ElementsAre(R"(swapped_directions tagger: tagger_at = ["edge:rx"])",
                                      R"(swapped_directions exit: exit_at = ["edge:tx"])"));
}

TEST_F(DiagnosisTest, AFallingTtlAsksForARoutedLink) {
  see(*exit.mutable_points(0), "edge:tx", 62);
  EXPECT_THAT(problems(), ElementsAre("routed_link exit: exit_routed = true"));
  chain.set_exit_routed(true);
  EXPECT_THAT(problems(), IsEmpty());
}

TEST_F(DiagnosisTest, AWrongPointEarnsNoPermission) {
  witness.mutable_points(0)->set_astray(10);
  witness.mutable_points(0)->set_mended("a:tx mac 02:00:00:00:00:03");
  EXPECT_THAT(problems({{Kind::kDrop, 10, "fw"}}),
              ElementsAre(R"(wrong_address fw: enters = ["a:tx mac 02:00:00:00:00:03"])"));
}

TEST_F(DiagnosisTest, TheNarrowestPermissionIsNamedAndALinkGetsNone) {
  chain.mutable_functions(0)->add_allow("reject");
  EXPECT_THAT(problems({{Kind::kDrop, 1, "fw"}, {Kind::kInject, 1, "fw"}, {Kind::kDrop, 1, "fw>exit"}}),
              ElementsAre("lacking_permission fw: may_drop = true", "tampering fw>exit: "));
  EXPECT_THAT(
      problems({{Kind::kInject, 1, "fw"}, {.kind = Kind::kInject, .where = "fw", .explained_by = kNat}}),
      ElementsAre(R"(lacking_permission fw: allow = ["reject", "nat"])"));
}

TEST_F(DiagnosisTest, ExtraPacketsThatAreNotYetFindingsDoNotPass) {
  undecided = {"fw"};
  EXPECT_THAT(problems(), ElementsAre("too_early fw: "));
}

TEST_F(DiagnosisTest, AnIdlePointAndOneThatCannotHoldAreTold) {
  exit.mutable_points(0)->set_packets(0);
  tagger.set_unheld("of a hook");
  EXPECT_THAT(problems(), ElementsAre("no_traffic exit: ", "cannot_hold tagger: "));
}

TEST_F(DiagnosisTest, H412_PacketsOfUnknownContentsDoNotPass) {
  unjudged = {{"fw", Reason::kTapBlind}};
  EXPECT_THAT(problems(), ElementsAre("not_judged fw: "));
}

TEST_F(DiagnosisTest, H406_AnEchoThatEntersAfterItsRequestLeftShowsNoSwap) {
  see(*witness.mutable_points(1), "a:rx", 63, 15);
  see(*witness.add_points(), "b:tx", 64, 10);
  see(*witness.add_points(), "b:rx", 63, 5).set_leaves(true);
  EXPECT_THAT(problems(), IsEmpty());
}

}  // namespace
}  // namespace cw::node
