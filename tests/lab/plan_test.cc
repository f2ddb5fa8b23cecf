#include "lab/live/plan.h"

#include <gtest/gtest.h>

#include <set>

#include "lab/live/shifts.h"

namespace cw::lab {
namespace {

Plan local_plan(size_t servers, const Workload& workload, Placement placement = Placement::kReference) {
  Result<Plan> plan =
      make_plan({.servers_per_host = servers, .first_port = 7000, .placement = placement}, workload, "data");
  EXPECT_TRUE(plan) << plan.error().message;
  return std::move(*plan);
}

size_t servers_used(const ChainPlan& chain) {
  return std::set(chain.servers.begin(), chain.servers.end()).size();
}

TEST(Plan, PutsTheFunctionsOnThreeOtherServersAtRandom) {
  const Plan plan = local_plan(20, {.chains = 2000, .rate = 84'000});
  std::set<std::pair<size_t, size_t>> first_links;
  for (const ChainPlan& chain : plan.chains) {
    EXPECT_EQ(chain.servers.front(), chain.servers.back());
    EXPECT_EQ(servers_used(chain), 4);
    first_links.emplace(chain.servers[0], chain.servers[1]);
  }
  EXPECT_GT(first_links.size(), 300);
}

TEST(Plan, AServerHasOneWitnessWhereNoChainHasTwoFunctionsThere) {
  for (const size_t servers : {3, 4}) {
    const auto plan = make_plan(
        {.servers_per_host = servers, .one_witness = true, .first_port = 7000, .attach = Attach::kKernel},
        {.chains = 50}, "data");
    ASSERT_TRUE(plan) << plan.error().message;
    EXPECT_EQ(std::ranges::count(plan->settings.nodes, node::Role::kWitness, &node::NodeSettings::role),
              servers == 4 ? 4 : 9);
    for (const ChainPlan& chain : plan->chains) {
      const pb::ChainSpec spec = plan->spec(chain);
      std::set<std::string> witnesses;
      for (const pb::FunctionSpec& function : spec.functions()) witnesses.insert(function.witness());
      EXPECT_EQ(witnesses.size(), 3);
    }
  }
}

TEST(Plan, UsesWhatOtherServersThereAre) {
  for (const size_t servers : {1, 2, 3}) {
    for (const ChainPlan& chain : local_plan(servers, {.chains = 50}).chains) {
      EXPECT_EQ(servers_used(chain), servers);
      EXPECT_EQ(std::ranges::count(chain.servers, chain.servers[0]), servers == 1 ? 5 : 2);
    }
  }
}

TEST(Plan, KeepsAChainTogetherIfAsked) {
  for (const ChainPlan& chain : local_plan(5, {.chains = 50}, Placement::kTogether).chains)
    EXPECT_EQ(servers_used(chain), 1);
}

TEST(Plan, SendsTrainsOnlyToBusyTaps) {
  const Plan plan = local_plan(2, {.rates = {60'000, 4200}, .trains_from = kReferenceTrainsFrom});
  for (size_t server = 0; server < 2; ++server) {
    const Result<StationSettings> station = plan.station(server);
    ASSERT_EQ(station->routes.size(), 2);
    for (const Route& route : station->routes) {
      for (Stage stage = 0; stage <= sink_stage(3); ++stage)
        EXPECT_EQ(route.next[stage].singly, route.stages[stage] && route.rate == 4200);
    }
  }
}

TEST(Shifts, HoldEachStageOnceAndKeepTheLastLinksApart) {
  for (const double rate : {0.0, 84'000.0, 2e6}) {
    const Plan plan = local_plan(7, {.chains = 134, .rate = rate, .trains_from = kReferenceTrainsFrom});
    std::vector<StationSettings> stations(7);
    for (size_t server = 0; server < 7; ++server) stations[server] = *plan.station(server);
    std::multiset<std::pair<size_t, Stage>> stages;
    const std::vector<ShiftPlan> shifts = plan_shifts(stations, 0, 2);
    for (const ShiftPlan& shift : shifts) {
      stages.insert(shift.stages.begin(), shift.stages.end());
      for (const auto& [station, stage] : shift.stages)
        EXPECT_EQ(stage == link_stage(3), shift.duty == Duty::kLastLinks);
    }
    EXPECT_EQ(stages.size(), 7 * 8);
    EXPECT_EQ(std::set(stages.begin(), stages.end()).size(), 7 * 8);
    EXPECT_LE(shifts.size(), 6);
  }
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
