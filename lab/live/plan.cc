#include "lab/live/plan.h"

#include <algorithm>
#include <queue>
#include <ranges>

#include "base/text.h"
#include "io/free_ports.h"

namespace cw::lab {
namespace {

using node::Role;

constexpr double kLeastSpreadRate = 50;
constexpr int kLastPort = 65'535;

size_t taps_of(const Plan& plan) { return plan.path.functions.size() + 2; }
int stages_of(const Plan& plan) { return sink_stage(plan.path.functions.size()) + 1; }

// Hands out each host's ports, and lists the nodes.
class Builder {
 public:
  explicit Builder(Plan& plan) : plan_(plan), next_ports_(plan.shape.hosts.size(), plan.shape.first_port) {}

  int last_port() const { return std::ranges::max(next_ports_) - 1; }

  // Ledgers take a host each while there are enough; then gateways and pooled verifiers.
  void add_control_nodes() {
    const Shape& shape = plan_.shape;
    const size_t hosts = shape.control_hosts > 0 ? shape.control_hosts : shape.hosts.size();
    size_t host = 0;
    for (const auto& [role, count] :
         {std::pair(Role::kLedger, shape.ledgers), std::pair(Role::kGateway, shape.gateways),
          std::pair(Role::kVerifier, shape.pooled_verifiers)}) {
      for (size_t number = 1; number <= count; ++number) {
        const std::string name = fmt::format("{}-{}", role_name(role), number);
        add_node(name, role, host++ % hosts, shape.hosts.size() == 1 ? name : "");
      }
    }
  }

  void add_server(size_t host) {
    ServerPlan server{.name = fmt::format("s{}", plan_.servers.size() + 1), .host = plan_.shape.hosts[host]};
    server.tenant = fmt::format("tenant-{}", plan_.servers.size() + 1);
    const auto add = [&](std::string_view job, Role role) {
      return add_node(fmt::format("{}-{}", server.name, job), role, host, server.name);
    };
    server.taps.push_back(add("tagger", Role::kTagger));
    for (const FunctionSettings& function : plan_.path.functions)
      server.taps.push_back(add(function.name, Role::kWitness));
    server.taps.push_back(add("exit", Role::kExit));
    if (plan_.shape.pooled_verifiers == 0) add("verifier", Role::kVerifier);
    server.listen = plan_.settings.nodes.back().listen;
    server.station_port = take_ports(host, stages_of(plan_));
    plan_.settings.tenants.push_back(server.tenant);
    plan_.servers.push_back(std::move(server));
  }

 private:
  uint16_t take_ports(size_t host, int count) { return (next_ports_[host] += count) - count; }

  size_t add_node(std::string name, Role role, size_t host, std::string server) {
    std::vector<node::NodeSettings>& nodes = plan_.settings.nodes;
    nodes.push_back(
        make_node(std::move(name), role, plan_.shape.hosts[host], take_ports(host, node::kPortsPerNode)));
    nodes.back().server = std::move(server);
    return nodes.size() - 1;
  }

  Plan& plan_;
  std::vector<int> next_ports_;
};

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
void place_chains(Plan& plan) {
  constexpr double kChainWeight = 20;
  const Workload& workload = plan.workload;
  const std::vector<double> rates =
      workload.rates.empty()
          ? chain_rates(workload.chains, workload.rate, workload.seed, workload.max_chain_rate)
          : workload.rates;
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
         .servers = std::vector(taps_of(plan), turns[turn])});
  }
}

// The server at the same place on the next host, or as near to it as that host's count allows.
size_t on_next_host(const Plan& plan, size_t server) {
  const std::string& host = plan.servers[server].host;
  const size_t first = std::ranges::find(plan.servers, host, &ServerPlan::host) - plan.servers.begin();
  const size_t next = (first + plan.shape.servers_on(host)) % plan.servers.size();
  return next + (server - first) % plan.shape.servers_on(plan.servers[next].host);
}

// Spreads the slowest chains that are still fast enough to be covered; slower ones if those run out.
void spread_chains(Plan& plan) {
  const auto fast = [](const ChainPlan& chain) { return chain.route.rate >= kLeastSpreadRate; };
  const size_t count = plan.workload.spread_chains;
  const size_t end = std::max<size_t>(count, std::ranges::count_if(plan.chains, fast));
  for (ChainPlan& chain : std::span(plan.chains).subspan(end - count, count)) {
    chain.route.spread = true;
    for (size_t tap = 1; tap < chain.servers.size(); ++tap) {
      chain.servers[tap] = on_next_host(plan, chain.servers[tap - 1]);
    }
  }
}

const node::NodeSettings& tap_node(const Plan& plan, const ChainPlan& chain, size_t tap) {
  return plan.settings.nodes[plan.servers[chain.servers[tap]].taps[tap]];
}

std::string stage_address(const Plan& plan, const ChainPlan& chain, Stage stage) {
  const std::optional<size_t> player = plan.player(chain, stage);
  if (!player) return "";
  const ServerPlan& server = plan.servers[*player];
  return format_host_port({server.host, static_cast<uint16_t>(server.station_port + stage)});
}

pb::ChainSpec spec_of(const Plan& plan, const ChainPlan& chain) {
  const size_t functions = plan.path.functions.size();
  pb::ChainSpec spec;
  spec.set_tenant(plan.servers[chain.servers[0]].tenant);
  spec.set_name(chain.name);
  spec.set_vni(chain.route.vni);
  spec.set_flows(plan.workload.flows);
  const bool own_delay = chain.route.spread && plan.workload.spread_max_delay > 0;
  const Nanos max_delay = own_delay ? plan.workload.spread_max_delay : plan.workload.max_delay;
  if (max_delay > 0) spec.set_max_delay_us(max_delay / kMicrosecond);
  spec.set_tagger(tap_node(plan, chain, 0).name);
  for (size_t i = 0; i < functions; ++i) {
    pb::FunctionSpec& function = *spec.add_functions();
    function.set_name(plan.path.functions[i].name);
    function.set_witness(tap_node(plan, chain, i + 1).name);
    function.set_via(stage_address(plan, chain, link_stage(i)));
    function.set_address(stage_address(plan, chain, function_stage(i)));
    function.set_may_drop(plan.path.functions[i].drop_share > 0);
    function.set_may_send(plan.path.functions[i].resets);
  }
  spec.set_exit(tap_node(plan, chain, functions + 1).name);
  spec.set_exit_via(stage_address(plan, chain, link_stage(functions)));
  spec.set_egress_address(stage_address(plan, chain, sink_stage(functions)));
  return spec;
}

std::string next_address(const Plan& plan, const ChainPlan& chain, Stage stage) {
  const bool source = stage == stages_of(plan) - 1;
  const node::NodeSettings& tap = tap_node(plan, chain, source ? 0 : hop_of(stage) + 1);
  return tap.address(source || is_link(stage) ? tap.packet_port : tap.return_port);
}

Status check(const Plan& plan) {
  const Shape& shape = plan.shape;
  if (shape.hosts.size() <= shape.control_hosts || shape.servers_per_host == 0) {
    return fail(Code::kInvalid, "no host is left to run a server");
  }
  const Workload& workload = plan.workload;
  if (workload.spread_chains > (workload.rates.empty() ? workload.chains : workload.rates.size())) {
    return fail(Code::kInvalid, "there are more spread chains than chains");
  }
  if (workload.spread_chains > 0 && shape.hosts.size() - shape.control_hosts < taps_of(plan)) {
    return fail(Code::kInvalid, "a spread chain needs {} hosts that run servers", taps_of(plan));
  }
  if (workload.conditions.ips_drops > 0 && (workload.spread_chains > 0 || shape.linked_witnesses)) {
    return fail(Code::kInvalid, "the IPS needs its witness as a process, and no spread chains");
  }
  return {};
}

Status add_nodes(Plan& plan) {
  Shape& shape = plan.shape;
  if (shape.first_port == 0) {
    const size_t nodes = shape.ledgers + shape.gateways + shape.pooled_verifiers +
                         shape.servers_per_host * (taps_of(plan) + 1);
    const auto port =
        io::find_free_ports(nodes * node::kPortsPerNode + shape.servers_per_host * stages_of(plan));
    if (!port) return port.error();
    shape.first_port = *port;
  }
  Builder builder(plan);
  builder.add_control_nodes();
  for (size_t host = shape.control_hosts; host < shape.hosts.size(); ++host) {
    for (size_t i = 0; i < shape.servers_on(shape.hosts[host]); ++i) builder.add_server(host);
  }
  if (builder.last_port() > kLastPort)
    return fail(Code::kInvalid, "the nodes' ports would pass {}", kLastPort);
  return plan.settings.check();
}

}  // namespace

pb::ChainSpec Plan::spec(const ChainPlan& chain) const { return spec_of(*this, chain); }

std::vector<std::string> Plan::gateway_urls() const {
  std::vector<std::string> urls;
  for (const node::NodeSettings& node : settings.nodes) {
    if (node.role == Role::kGateway) urls.push_back(node.api_url());
  }
  return urls;
}

std::pair<const ServerPlan*, double> Plan::busiest_server() const {
  std::vector<double> rates(servers.size());
  for (const ChainPlan& chain : chains) rates[chain.servers.back()] += chain.route.rate;
  const auto busiest = std::ranges::max_element(rates);
  return {&servers[busiest - rates.begin()], *busiest};
}

// A link is played beside the tap that sends on it, and a function beside its witness.
std::optional<size_t> Plan::player(const ChainPlan& chain, Stage stage) const {
  if (stage == stages_of(*this) - 1) return chain.servers[0];
  if (is_link(stage)) return chain.servers[hop_of(stage)];
  return shape.linked_witnesses ? std::nullopt : std::optional(chain.servers[hop_of(stage) + 1]);
}

Result<StationSettings> Plan::station(size_t server) const {
  StationSettings station{.path = path,
                          .tamper = workload.tamper,
                          .seed = scramble(~workload.seed, server),
                          .repeats = workload.repeats};
  std::map<std::string, io::Endpoint> known;
  for (const ChainPlan& chain : chains) {
    if (std::ranges::count(chain.servers, server) == 0) continue;
    Route& route = station.routes.emplace_back(chain.route);
    route.home = chain.servers[0] == server;
    route.next.resize(stages_of(*this));
    for (Stage stage = 0; stage < stages_of(*this); ++stage) {
      if (player(chain, stage) != server) continue;
      const std::string address = next_address(*this, chain, stage);
      const auto endpoint = known.contains(address) ? known[address] : io::Endpoint::resolve(address);
      if (!endpoint) return endpoint.error();
      route.next[stage] = known[address] = *endpoint;
      route.stages.set(stage);
    }
  }
  return station;
}

Result<Plan> make_plan(Shape shape, Workload workload, const std::filesystem::path& data_dir) {
  Plan plan{.shape = std::move(shape), .workload = std::move(workload)};
  plan.path = reference_path(plan.workload.conditions);
  plan.settings = {.data = {data_dir}, .groups = plan.shape.groups, .replicas = plan.shape.replicas};
  if (Status sound = check(plan); !sound) return sound.error();
  if (Status added = add_nodes(plan); !added) return added.error();
  place_chains(plan);
  spread_chains(plan);

  return plan;
}

}  // namespace cw::lab
