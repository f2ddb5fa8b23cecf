#include "lab/commands/flags.h"
#include "lab/commands/live_commands.h"
#include "lab/commands/local_run.h"

namespace cw::lab {
namespace {

// A busy server is the cheapest for each packet. With its station it needs about ten threads that seldom
// wait for a core, so a smaller machine gets a far lighter load.
constexpr size_t kCoresPerServer = 10;
constexpr double kBusyServerRate = 300'000;
constexpr double kSmallMachineRatePerCore = 10'000;

double default_rate() {
  const size_t busy_servers = usable_cores() / kCoresPerServer;
  return busy_servers > 0 ? kBusyServerRate * busy_servers : kSmallMachineRatePerCore * usable_cores();
}

struct BenchCluster {
  Shape shape{.servers_per_host = 0};
  Workload workload{.chains = 0, .rate = default_rate(), .tamper = {.packets = 1e-5, .strays = 0.2}};
  Schedule schedule{.length = 20 * kSecond};
  LocalRun local;

  Result<int> run() {
    if (shape.servers_per_host == 0)
      shape.servers_per_host = std::max<size_t>(1, usable_cores() / kCoresPerServer);
    if (workload.chains == 0) workload.chains = std::max(1.0, workload.rate / kReferenceChainRate);
    fmt::print(stderr, "{} packets a second on {} chains and {} servers\n", workload.rate, workload.chains,
               shape.servers_per_host);
    const auto testbed = Testbed::start_local(shape, workload, local.data_dir);
    if (!testbed) return testbed.error();
    return local.run(**testbed, schedule,
                     {{"chains", workload.chains},
                      {"servers", shape.servers_per_host},
                      {"witness", shape.linked_witnesses ? "library" : "process"},
                      {"own_load", workload.conditions.own_load},
                      {"source_tick_us", workload.source_tick / kMicrosecond},
                      {"seed", workload.seed}});
  }
};

}  // namespace

void add_bench_cluster(CLI::App& bench) {
  auto options = std::make_shared<BenchCluster>();
  CLI::App& command = *bench.add_subcommand("cluster", "The whole system on this machine, with real packets");
  add_seconds(command, options->schedule.length);
  options->local.add_to(command);
  add_load_flags(command, options->workload);
  add_shape_flags(command, options->shape);
  add_chain_flags(command, options->workload);
  add_path_flags(command, options->workload);
  cli::on_run(command, [options] { return options->run(); });
}

}  // namespace cw::lab
