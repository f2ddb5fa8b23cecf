#include "lab/live/placement.h"

#include <algorithm>
#include <queue>
#include <ranges>

namespace cw::lab {
namespace {

// The first server of every host, then the second of each, and so on.
std::vector<size_t> across_hosts(const Plan& plan) {
  std::map<std::string_view, size_t> seen;
  std::multimap<size_t, size_t> by_place;
  for (size_t server = 0; server < plan.servers.size(); ++server)
    by_place.emplace(seen[plan.servers[server].host]++, server);
  const auto servers = std::views::values(by_place);
  return {servers.begin(), servers.end()};
}

// Gives each chain, busiest first, to the server that is then least loaded for its weight. Every chain counts
// for something, so that idle ones are spread too.
void place_homes(Plan& plan) {
  constexpr double kChainWeight = 20;
  const Workload& workload = plan.workload;
  const std::vector<double> rates =
      !workload.rates.empty() ? workload.rates
      : workload.even ? std::vector(workload.chains, workload.rate / static_cast<double>(workload.chains))
                      : chain_rates(workload.chains, workload.rate, workload.seed, workload.max_chain_rate);
  const std::vector<size_t> turns = across_hosts(plan);
  using Load = std::pair<double, size_t>;  // The second is a place in `turns`.
  std::map<double, std::priority_queue<Load, std::vector<Load>, std::greater<>>> by_weight;
  for (size_t turn = 0; turn < plan.servers.size(); ++turn) {
    const auto weight = plan.shape.weights.find(plan.servers[turns[turn]].host);
    by_weight[weight == plan.shape.weights.end() ? 1 : weight->second].emplace(0, turn);
  }
  for (const double rate : rates) {
    const auto share_with_it = [rate](const auto& alike) {
      return (alike.second.top().first + rate + kChainWeight) / alike.first;
    };
    auto& loads = std::ranges::min_element(by_weight, {}, share_with_it)->second;
    const auto [load, turn] = loads.top();
    loads.pop();
    loads.emplace(load + rate + kChainWeight, turn);
    const auto vni = static_cast<uint32_t>(plan.chains.size() + 1);
    plan.chains.push_back(
        {.name = vni <= workload.names.size() ? workload.names[vni - 1] : fmt::format("chain-{}", vni),
         .route = {.vni = vni, .rate = rate, .seed = scramble(workload.seed, vni), .shares = workload.shares},
         .servers = std::vector(plan.taps(), turns[turn])});
  }
}

// Spreads the slowest chains that are fast enough; slower ones if those run out.
void choose_spread_chains(Plan& plan) {
  const auto fast = [&](const ChainPlan& chain) { return chain.route.rate >= plan.workload.spread_from; };
  const size_t count = plan.workload.spread_chains;
  const size_t end = std::max<size_t>(count, std::ranges::count_if(plan.chains, fast));
  for (ChainPlan& chain : std::span(plan.chains).subspan(end - count, count)) chain.route.spread = true;
}

// Draws `count` numbers below `choices` that are not `own`, and repeats one only once all have come. If there
// is no other, they are all `own`.
std::vector<size_t> draw_others(size_t own, size_t choices, size_t count, Random& random) {
  if (choices == 1) return std::vector(count, own);
  std::vector<size_t> drawn;
  while (drawn.size() < count) {
    const size_t other = (own + 1 + random.below(choices - 1)) % choices;
    if (std::ranges::count(std::span(drawn).last(drawn.size() % (choices - 1)), other) == 0)
      drawn.push_back(other);
  }
  return drawn;
}

// A spread chain's functions go to other hosts, and any other's to other servers of its own host.
void place_functions(Plan& plan) {
  std::vector<size_t> firsts;  // Each host's first server; then their number.
  for (size_t server = 0; server < plan.servers.size(); ++server) {
    if (server == 0 || plan.servers[server].host != plan.servers[server - 1].host) firsts.push_back(server);
  }
  firsts.push_back(plan.servers.size());
  const auto servers_on = [&](size_t host) { return firsts[host + 1] - firsts[host]; };

  Random random(scramble(plan.workload.seed, 0));
  const size_t functions = plan.path.functions.size();
  for (ChainPlan& chain : plan.chains) {
    const size_t host = std::ranges::upper_bound(firsts, chain.servers[0]) - firsts.begin() - 1;
    auto function = chain.servers.begin() + 1;
    if (chain.route.spread) {
      for (const size_t other : draw_others(host, firsts.size() - 1, functions, random))
        *function++ = firsts[other] + random.below(servers_on(other));
    } else if (plan.shape.placement == Placement::kReference) {
      for (const size_t other :
           draw_others(chain.servers[0] - firsts[host], servers_on(host), functions, random))
        *function++ = firsts[host] + other;
    }
  }
}

}  // namespace

void place_chains(Plan& plan) {
  place_homes(plan);
  choose_spread_chains(plan);
  place_functions(plan);
  for (ServerPlan& server : plan.servers) server.rates.assign(plan.taps(), 0);
  for (const ChainPlan& chain : plan.chains) {
    for (size_t tap = 0; tap < plan.taps(); ++tap)
      plan.servers[chain.servers[tap]].rates[tap] += chain.route.rate;
  }
}

}  // namespace cw::lab
