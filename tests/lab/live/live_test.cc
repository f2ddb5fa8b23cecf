// Real processes and packets on loopback. A loaded machine may make verdicts late or unverifiable, but
// never wrong, and never leaves tampering unreported.
#include <gmock/gmock.h>

#include "lab/live/testbed.h"
#include "lab/live/untapped.h"

namespace cw::lab {
namespace {

using testing::IsEmpty;

const Schedule kShort{.length = 3 * kSecond, .lead_in = kSecond, .lead_out = kSecond};

Workload tampered_workload() {
  return {.rates = {800, 200, 5, 0}, .tamper = {.packets = 0.01, .last_packets = 0.005, .strays = 3}};
}

Tally run(const Shape& shape, const Workload& workload, const std::function<void(Plan&)>& edit = {}) {
  const auto testbed = Testbed::start_local(shape, workload);
  if (testbed && edit) edit((*testbed)->plan());
  const Result<Summary> summary = testbed ? (*testbed)->run(kShort) : testbed.error();
  if (!summary) ADD_FAILURE() << summary.error().message;
  return summary ? summary->all() : Tally();
}

void expect_right(const Tally& tally) {
  EXPECT_THAT(tally.examples, IsEmpty());
  EXPECT_EQ(tally.unjudged, 0);
  EXPECT_GT(tally.blocks, 0);
}

void expect_every_kind_found(const Tally& tally) {
  for (const char* kind : {"drop", "modify", "inject", "reroute"})
    EXPECT_TRUE(tally.reported.contains(kind)) << kind;
}

TEST(Live, FindsEveryKindOfTampering) {
  const Tally tally = run({}, tampered_workload());
  expect_right(tally);
  expect_every_kind_found(tally);
}

TEST(Live, FindsEveryKindWithLinkedWitnessesAndPooledVerifiers) {
  const Tally tally = run({.pooled_verifiers = 2, .linked_witnesses = true}, tampered_workload());
  expect_right(tally);
  expect_every_kind_found(tally);
}

TEST(Live, FindsEveryKindButNothingCleanWhenTheTimingIsJammed) {
  Workload workload = tampered_workload();
  workload.conditions.jam = 200 * kMillisecond;
  const Tally tally = run({}, workload);
  expect_right(tally);
  expect_every_kind_found(tally);
  EXPECT_FALSE(tally.outcomes.contains("clean"));
}

TEST(Live, NothingIsCleanWhenALinkUndoesTheHoldsAndKeepsTheOrder) {
  Workload workload{.rates = {12'000, 3000, 500}};
  workload.conditions.restamp = 200 * kMillisecond;
  const Tally tally = run({}, workload);
  expect_right(tally);
  EXPECT_FALSE(tally.outcomes.contains("clean"));
}

// Every other test here shows that the checker can read its tagger's keys.
TEST(Live, G6_ARunIsRefusedIfTheCheckerGetsNoKeys) {
  const auto testbed = Testbed::start_local({}, {.rates = {100}});
  ASSERT_TRUE(testbed) << testbed.error().message;
  Plan& plan = (*testbed)->plan();
  const std::string tagger = plan.settings.nodes[plan.servers[0].taps.front()].name;
  plan.settings.nodes[plan.servers[0].taps.front()].name = "one-that-has-no-cache";
  const Result<Summary> summary = (*testbed)->run(kShort);
  plan.settings.nodes[plan.servers[0].taps.front()].name = tagger;
  ASSERT_FALSE(summary);
  EXPECT_THAT(summary.error().message, testing::HasSubstr("the checker needs the key"));
}

TEST(Live, CarriesACaptureUnchanged) {
  const char* folder = std::getenv("CHAINWITNESS_CAPTURES");
  const auto capture =
      std::filesystem::path(folder != nullptr ? folder : CW_SOURCE_DIR "/../shared/captures") /
      "long_dns_server_nsd.pcapng";
  if (!exists(capture)) GTEST_SKIP() << capture << " is missing";
  const auto recording = read_recording(capture, 4 * kSecond, kSecond);
  ASSERT_TRUE(recording) << recording.error().message;
  const Tally tally =
      run({}, {.rates = {400}}, [&](Plan& plan) { plan.chains[0].route.recording = *recording; });
  expect_right(tally);
  EXPECT_GT(tally.offered, 500);
}

class OnWires : public testing::Test {
  void SetUp() override {
    if (const Status permitted = Network::kernel_permitted(); !permitted)
      GTEST_SKIP() << permitted.error().message;
  }
};

const Shape kWired{.servers_per_host = 4, .ledgers = 3, .replicas = 3, .attach = Attach::kKernel};

TEST_F(OnWires, FindsEveryKindWithFunctionsOnOtherServers) {
  Workload workload = tampered_workload();
  workload.trains_from = 500;
  const Tally tally = run(kWired, workload);
  expect_right(tally);
  expect_every_kind_found(tally);
}

// The ring gives the tagger its packets late, and only once they have left. Neither may show the holds.
TEST_F(OnWires, NothingIsCleanWhenALinkUndoesTheHoldsAndKeepsTheOrder) {
  Workload workload{.rates = {6000, 1500, 300, 5}, .trains_from = 500};
  workload.conditions.restamp = 200 * kMillisecond;
  const Tally tally = run({.attach = Attach::kKernel}, workload);
  expect_right(tally);
  EXPECT_FALSE(tally.outcomes.contains("clean"));
}

TEST_F(OnWires, AnUntappedRunLosesNothing) {
  const Result<Summary> summary = run_untapped(kWired, {.rates = {800, 200}, .trains_from = 500},
                                               {.length = kSecond, .lead_in = 0, .lead_out = 0});
  ASSERT_TRUE(summary) << summary.error().message;
  EXPECT_GT(summary->local.path_delay.count(), 0);
  EXPECT_EQ(summary->local.lost_by_lab, 0);
}

}  // namespace
}  // namespace cw::lab
