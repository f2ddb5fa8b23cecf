#include "lab/fleet/bench_control.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "lab/fleet/connection_count.h"
#include "lab/fleet/fleet.h"
#include "net/net_runtime.h"

namespace cw::fleet {
namespace {

using Figures = nlohmann::ordered_json;

constexpr Nanos kLimit = 60 * kSecond;
constexpr Nanos kCoarseStep = 100 * kMillisecond;  // Looking over the whole fleet is slow.
constexpr int kChainsPerCommand = 500;

struct Options {
  uint64_t seed = 1;
  int chains = 40'000;
  int seconds = 20;
  Shape shape{.servers = 6000, .ledgers = 15, .groups = 32};
  bool json = false;
};

double in_ms(Nanos time) { return std::round(static_cast<double>(time) / kMicrosecond) / 1000; }

Status wait_in_step(Fleet& fleet, const std::string& figure, Figures& figures) {
  const Nanos taken = fleet.time_until_in_step(kLimit, kCoarseStep);
  if (taken == kForever) return fail(Code::kUnavailable, "{}: the nodes did not come into step", figure);
  figures[figure] = in_ms(taken);
  return {};
}

// Loads follow Zipf's law, capped, with half of the chains idle.
Status add_chains(Fleet& fleet, const Options& options, Figures& figures) {
  MeteredRuntime& meter = fleet.meter(fleet.leader());
  figures["founding_longest_callback_ms"] = in_ms(meter.take_longest_callback());
  const Nanos busy_before = meter.busy();
  pb::ControlCommand command;
  for (int i = 0; i < options.chains; ++i) {
    const int server = static_cast<int>(fleet.world().dice().next() % options.shape.servers);
    *command.mutable_apply()->add_chains() = chain_spec(i, server);
    if (i < options.chains / 2) fleet.set_pps(i + 1, std::min(500'000.0, 5e6 / std::pow(i + 1, 1.1)));
    if (command.apply().chains_size() < kChainsPerCommand && i + 1 < options.chains) continue;
    if (const auto applied = fleet.submit(std::exchange(command, {})); !applied) return applied.error();
  }
  Status placed = wait_in_step(fleet, "placed_ms", figures);
  figures["apply_leader_cpu_ms"] = in_ms(meter.busy() - busy_before);
  figures["apply_longest_callback_ms"] = in_ms(meter.take_longest_callback());
  return placed;
}

uint64_t assignments(Fleet& fleet) {
  uint64_t sum = 0;
  for (const pb::ChainRecord& record : fleet.state()->chains()) sum += record.assignment();
  return sum;
}

void measure_steady_state(Fleet& fleet, Nanos time, Figures& figures) {
  MeteredRuntime& meter = fleet.meter(fleet.leader());
  meter.take_longest_callback();
  const Nanos busy = meter.busy();
  const uint64_t calls = meter.calls_served();
  const uint64_t moves = assignments(fleet);
  fleet.world().run_for(time);

  figures["leader_logic_cores"] = static_cast<double>(meter.busy() - busy) / time;
  figures["leader_calls_per_s"] = (meter.calls_served() - calls) * kSecond / time;
  figures["leader_longest_callback_ms"] = in_ms(meter.take_longest_callback());

  figures["steady_moves"] = assignments(fleet) - moves;
}

Status measure_key_rotation(Fleet& fleet, Figures& figures) {
  pb::ControlCommand command;
  command.mutable_rotate_key()->set_name("chain-0");
  const Nanos start = fleet.world().now();
  if (const auto rotated = fleet.submit(command); !rotated) return rotated.error();
  const pb::ChainRecord record = *fleet.state()->chain(1);
  std::vector<std::string> nodes{record.verifier()};
  for (const pb::Tap* tap : taps_of(record.chain())) nodes.push_back(tap->node());
  const auto has_it = [&](const std::string& node) {
    const pb::ChainRecord* held = fleet.agent(node).directory().find_chain(1);
    return held != nullptr && held->chain().key() == record.chain().key();
  };
  if (fleet.time_until([&] { return std::ranges::all_of(nodes, has_it); }, kLimit, 100 * kMicrosecond) ==
      kForever) {
    return fail(Code::kUnavailable, "a new key did not reach every tap");
  }
  figures["key_rotation_ms"] = in_ms(fleet.world().now() - start);
  return {};
}

// Every hundredth server, counting from `first`.
void destroy_servers(Fleet& fleet, const Shape& shape, int first) {
  for (int server = first; server < shape.servers; server += 100) {
    for (const std::string& node : fleet.nodes_on(fmt::format("server-{}", server)))
      fleet.process(node).power_off();
  }
  if (first + 2 < shape.pooled_verifiers) fleet.process(fmt::format("verifier-{}", first)).power_off();
}

// Every replica runs and none hears another.
Status measure_leaderless(Fleet& fleet, ConnectionCount& connections, Figures& figures) {
  raft::Addresses ledgers;
  for (const std::string& ledger : fleet.ledgers()) ledgers.push_back(fleet.process(ledger).address());
  fleet.world().network().partition(ledgers, ledgers);
  const size_t made = connections.made();
  fleet.world().run_for(20 * kSecond);
  figures["most_connections_leaderless_20s"] = connections.take_peak();
  figures["connections_made_leaderless_20s"] = connections.made() - made;
  const uint64_t moves = assignments(fleet);
  fleet.world().network().heal();
  fleet.world().run_for(6 * kSecond);
  figures["moves_after_leaderless"] = assignments(fleet) - moves;
  return wait_in_step(fleet, "in_step_6s_after_leaderless_ms", figures);
}

Status measure(const Options& options, Figures& figures) {
  Fleet fleet(options.seed, options.shape);
  ConnectionCount connections(fleet.world(), io::NetRuntime::Options().idle_limit);
  if (Status done = wait_in_step(fleet, "registered_ms", figures); !done) return done;
  figures["nodes"] = fleet.state()->nodes().size();
  if (Status done = add_chains(fleet, options, figures); !done) return done;
  fleet.world().run_for(15 * kSecond);  // The balancer's first moves.
  figures["balancing_moves"] = assignments(fleet) - options.chains;
  measure_steady_state(fleet, options.seconds * kSecond, figures);
  if (Status done = measure_key_rotation(fleet, figures); !done) return done;

  figures["most_connections"] = connections.take_peak();

  destroy_servers(fleet, options.shape, 0);
  if (Status done = wait_in_step(fleet, "repair_ms", figures); !done) return done;
  destroy_servers(fleet, options.shape, 1);
  fleet.process(fleet.leader()).power_off();
  if (Status done = wait_in_step(fleet, "repair_with_leader_lost_ms", figures); !done) return done;
  fleet.world().run_for(6 * kSecond);  // For the taps that were polling it to give up.
  figures["most_connections_with_leader_lost"] = connections.take_peak();
  return measure_leaderless(fleet, connections, figures);
}

}  // namespace

void add_bench_control(CLI::App& bench) {
  const auto options = std::make_shared<Options>();
  CLI::App& command = *bench.add_subcommand("control", "The controller and a fleet of agents, simulated");
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", options->seed);
  command.add_option("--seconds", options->seconds, "Simulated, of steady state")->check(CLI::Range(1, 3600));
  command.add_option("--servers", options->shape.servers)->check(CLI::Range(3, 60'000));
  command.add_option("--chains", options->chains)->check(CLI::Range(1, 50'000));
  command
      .add_option("--pool", options->shape.pooled_verifiers, "Shared verifiers; 0 for one on every server")
      ->check(CLI::Range(0, 1000));
  command.add_option("--replicas", options->shape.replicas)->check(CLI::IsMember({3, 5}));
  command.add_flag("--json", options->json);
  cli::on_run(command, [options]() -> Result<int> {
    spdlog::set_level(spdlog::level::warn);
    Figures figures;
    const Status measured = measure(*options, figures);
    fmt::print("{}\n", figures.dump(options->json ? -1 : 2));
    return measured ? Result<int>(0) : measured.error();
  });
}

}  // namespace cw::fleet
