// Real processes. No test here asserts a recovery time: a loaded machine may be slow, but never wrong.
#include "lab/faults/trial.h"

#include <gmock/gmock.h>

#include "os/files.h"
#include "os/temp_folder.h"

namespace cw::lab {
namespace {

using nlohmann::json;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;

TrialResult run(const TrialOptions& options) {
  const Result<TrialResult> result = run_trial(options);
  if (!result) ADD_FAILURE() << result.error().message;
  return result ? *result : TrialResult();
}

TrialOptions light_run(std::vector<std::string> kinds, Nanos length) {
  TrialOptions options{.length = length, .kinds = std::move(kinds)};
  options.workload.rates = {600, 300, 5, 0};
  options.workload.tamper.packets = 0.005;
  return options;
}

void expect_right(const TrialResult& result) {
  const Tally tally = result.summary.all();
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.unjudged, 0);
  EXPECT_GT(sum_of(tally.reported), 0);
  EXPECT_GE(tally.checked.at("verdicts_reread"), tally.blocks);
  EXPECT_FALSE(result.faults.empty());
}

TEST(Trial, KeepsEveryPromiseUnderOverlappingFaults) {
  TrialOptions options = light_run({}, 12 * kSecond);
  options.overlap = true;
  expect_right(run(options));
}

TEST(Trial, APacketLedAroundAPausedWitnessIsNoInjection) {
  TrialOptions options = light_run({"witness_pause"}, 6 * kSecond);
  options.workload.tamper = {.attacks = {Attack::kReroute}, .packets = 0.02};
  expect_right(run(options));
}

TEST(Trial, TrafficOutlivesEveryProcessWithTapsInTheKernel) {
  if (const Status permitted = Network::kernel_permitted(); !permitted)
    GTEST_SKIP() << permitted.error().message;
  TrialOptions options = light_run({"everything_kill", "everything_pause"}, 7 * kSecond);
  options.shape.attach = Attach::kKernel;
  const TrialResult result = run(options);
  expect_right(result);
  EXPECT_THAT(result.summary.all().checked, Contains(Key("packets_past_stopped_taps")));
}

TEST(Trial, RefusesAnUnknownKind) {
  EXPECT_EQ(run_trial({.kinds = {"meteor"}}).error().message, "no fault is called meteor; see --list");
}

// Groups of one replica really do acknowledge before a majority of the nodes has a verdict.
TEST(Planted, AnEarlyAcknowledgementIsCaught) {
  TrialOptions options = light_run({"majority_pause"}, kSecond);
  options.shape.replicas = 1;
  options.keep_if_wrong = false;
  EXPECT_THAT(run(options).summary.all().violations, Contains(Key("shown_unsaved")));
}

// Gives the lines to show in place of one of a stream's.
using Lie = std::function<std::vector<json>(json line)>;

class LyingClient final : public http::Client {
 public:
  LyingClient(std::unique_ptr<http::Client> honest, Lie lie)
      : honest_(std::move(honest)), lie_(std::move(lie)) {}

  size_t servers() const override { return honest_->servers(); }
  Nanos sent_at() const override { return honest_->sent_at(); }
  void move_on() override { honest_->move_on(); }

  Result<http::Response> request(std::string_view method, std::string_view target,
                                 std::string body) override {
    return honest_->request(method, target, std::move(body));
  }

  Result<http::Response> stream(std::string_view target, Nanos silence, const LineHandler& on_line,
                                std::string body) override {
    const auto retell = [&](std::string_view line) {
      return std::ranges::all_of(lie_(json::parse(line)),
                                 [&](const json& told) { return on_line(told.dump()); });
    };
    return honest_->stream(target, silence, retell, std::move(body));
  }

  Result<http::Response> stream_afresh(const MakeTarget& target, Nanos silence,
                                       const LineHandler& on_line) override {
    return stream(target(), silence, on_line, {});
  }

 private:
  std::unique_ptr<http::Client> honest_;
  Lie lie_;
};

Counts violations_of(const Lie& lie, Nanos length = kSecond, const std::string& data_dir = "") {
  TrialOptions options = light_run({"move"}, length);
  options.keep_if_wrong = false;
  options.data_dir = data_dir;
  options.filter = [&](std::unique_ptr<http::Client> honest) {
    return std::make_unique<LyingClient>(std::move(honest), lie);
  };
  return run(options).summary.all().violations;
}

bool is_chosen(const json& line) {
  return line.value("chain", "") == "chain-1" && line["flow"].get<std::string>().ends_with("-0") &&
         line["block"] == 1;
}

// The places in the list are renumbered, so that only the block numbers and the other readers can tell.
Lie show_the_chosen_block(int times) {
  return [times, shift = 0](json line) mutable {
    if (line.value("chain", "") != "chain-1") return std::vector{line};
    std::vector<json> told(is_chosen(line) ? times : 1, line);
    --shift;
    for (json& copy : told) copy["sequence"] = line["sequence"].get<int>() + ++shift;
    return told;
  };
}

TEST(Planted, ASkippedBlockIsCaught) {
  EXPECT_THAT(violations_of(show_the_chosen_block(0)), Contains(Key("block_order")));
}

TEST(Planted, ARepeatedBlockIsCaught) {
  EXPECT_THAT(violations_of(show_the_chosen_block(2)), Contains(Key("block_order")));
}

TEST(Planted, AChangedVerdictIsCaught) {
  const Counts violations = violations_of([](json line) {
    if (is_chosen(line)) line["settings_version"] = 7;
    return std::vector{line};
  });
  EXPECT_THAT(violations, testing::ElementsAre(Key("verdict_changed")));
}

TEST(Planted, AFalseCleanIsCaught) {
  const Counts violations = violations_of([](json line) {
    if (line.value("verdict", "") == "tampered")
      line.update({{"verdict", "clean"}, {"findings", json::array()}});
    return std::vector{line};
  });
  EXPECT_THAT(violations, Contains(Key("false_clean")));
}

TEST(Planted, AFindingAtAnotherHopIsCaughtAndCanBeTraced) {
  const io::TempFolder folder;
  const auto lie = [](json line) {
    if (line.contains("findings")) {
      for (json& finding : line["findings"]) finding.update({{"where", "dpi"}, {"or", json::array()}});
    }
    return std::vector{line};
  };
  const Counts violations = violations_of(lie, kSecond, folder.path());
  EXPECT_THAT(violations, testing::AnyOf(Contains(Key("wrong_finding")), Contains(Key("finding_missed"))));
  EXPECT_THAT(*io::read_file(folder.path() / "deeds.log"),
              testing::AllOf(HasSubstr("ed at hop "), HasSubstr(" move: ")));
  EXPECT_THAT(*io::read_file(folder.path() / "verdicts.log"), HasSubstr(" at dpi "));
}

// The statuses pass, while each chain's verdicts are held until it has been called current for 3 s.
TEST(Planted, AStaleReadShownAsCurrentIsCaught) {
  const auto lie = [held = std::vector<json>(), since = int64_t{-1}, over = false](json line) mutable {
    if (over) return std::vector{line};
    if (!line.contains("status")) {
      held.push_back(line);
      return std::vector<json>();
    }
    const int64_t now = line["status"]["elapsed_ms"];
    if (since < 0 && !held.empty()) since = now;
    over = since >= 0 && now > since + 3000 && line["status"]["behind_chains"].empty();
    if (!over) return std::vector{line};
    held.insert(held.begin(), line);
    return held;
  };
  EXPECT_THAT(violations_of(lie, 3 * kSecond), Contains(Key("stale_read")));
}

}  // namespace
}  // namespace cw::lab
