// Real processes and packets on loopback. A loaded machine may make verdicts late or unverifiable, but
// never wrong, and never leaves tampering unreported.
#include <gmock/gmock.h>

#include <set>

#include "lab/live/testbed.h"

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

TEST(Plan, PutsEachFunctionOfASpreadChainOnAnotherHost) {
  Shape shape{.hosts = {}, .servers_per_host = 3, .control_hosts = 5, .first_port = 7000};
  for (int i = 0; i < 20; ++i) shape.hosts.push_back(fmt::format("host{}.example", i));
  const auto plan = make_plan(shape, {.chains = 2000, .rate = 1e6, .spread_chains = 200}, "data");
  ASSERT_TRUE(plan) << plan.error().message;
  std::map<size_t, size_t> chains_by_hosts;
  for (const ChainPlan& chain : plan->chains) {
    std::set<std::string> hosts;
    for (const size_t server : chain.servers) hosts.insert(plan->servers[server].host);
    ++chains_by_hosts[hosts.size()];
  }
  EXPECT_EQ(chains_by_hosts, (std::map<size_t, size_t>{{1, 1800}, {4, 200}}));
}

TEST(Plan, GivesOnlySpreadChainsTheirOwnMaxDelay) {
  const Shape shape{.hosts = {"a", "b", "c", "d", "e"}, .first_port = 7000};
  const auto plan = make_plan(
      shape, {.rates = {900, 90}, .spread_chains = 1, .spread_max_delay = 15 * kMillisecond}, "data");
  ASSERT_TRUE(plan) << plan.error().message;
  EXPECT_FALSE(plan->spec(plan->chains[0]).has_max_delay_us());
  EXPECT_EQ(plan->spec(plan->chains[1]).max_delay_us(), 15'000);
}

TEST(Plan, LoadsHostsByTheirWeights) {
  const Shape shape{.hosts = {"small", "big"}, .weights = {{"big", 3}}, .first_port = 7000};
  const auto plan = make_plan(shape, {.rates = std::vector<double>(40, 100)}, "data");
  ASSERT_TRUE(plan) << plan.error().message;
  EXPECT_EQ(plan->chains[0].servers[0], 1);
  EXPECT_EQ(plan->busiest_server().second, 3000);
}

TEST(Plan, SpreadsChainsOverHostsWithUnequalNumbersOfServers) {
  const Shape shape{
      .hosts = {"a", "b", "c", "d", "e"}, .servers = {{"b", 7}}, .servers_per_host = 2, .first_port = 7000};
  const auto plan = make_plan(shape, {.rates = std::vector<double>(15, 100), .spread_chains = 15}, "data");
  ASSERT_TRUE(plan) << plan.error().message;
  EXPECT_EQ(plan->servers.size(), 15);
  std::set<size_t> homes;
  for (const ChainPlan& chain : plan->chains) {
    std::set<std::string> hosts;
    for (const size_t server : chain.servers) hosts.insert(plan->servers[server].host);
    EXPECT_EQ(hosts.size(), 4) << chain.name;
    homes.insert(chain.servers[0]);
  }
  EXPECT_EQ(homes.size(), 15);
}

TEST(Plan, RefusesToSpreadOverTooFewHosts) {
  EXPECT_EQ(make_plan({}, {.spread_chains = 1}, "data").error().message,
            "a spread chain needs 4 hosts that run servers");
}

}  // namespace
}  // namespace cw::lab
