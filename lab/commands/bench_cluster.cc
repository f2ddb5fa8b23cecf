#include <sched.h>

#include "lab/commands/flags.h"
#include "lab/commands/live_commands.h"
#include "lab/live/testbed.h"

namespace cw::lab {
namespace {

// The lab's stations need about as much of the machine as ChainWitness does.
constexpr double kDefaultRatePerCore = 10'000;
constexpr size_t kCoresPerServer = 8;

size_t usable_cores() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

struct BenchCluster {
  Shape shape{.servers_per_host = 0};
  Workload workload{
      .chains = 0, .rate = kDefaultRatePerCore * usable_cores(), .tamper = {.packets = 1e-5, .strays = 0.2}};
  Schedule schedule{.length = 20 * kSecond};
  std::string data_dir;
  bool json = false;

  Result<int> run() {
    if (shape.servers_per_host == 0)
      shape.servers_per_host = std::max<size_t>(1, usable_cores() / kCoresPerServer);
    if (workload.chains == 0) workload.chains = std::max(1.0, workload.rate / kReferenceChainRate);
    fmt::print(stderr, "{} packets a second on {} chains and {} servers\n", workload.rate, workload.chains,
               shape.servers_per_host);
    const auto testbed = Testbed::start_local(shape, workload, data_dir);
    if (!testbed) return testbed.error();
    const Result<Summary> summary = (*testbed)->run(schedule);
    if (!summary) return summary.error();
    nlohmann::ordered_json figures = {{"chains", workload.chains},
                                      {"servers", shape.servers_per_host},
                                      {"witness", shape.linked_witnesses ? "library" : "process"},
                                      {"seed", workload.seed}};
    figures.update(figures_of(*summary));
    print_figures(figures, json);
    return summary->right() ? 0 : 1;
  }
};

}  // namespace

void add_bench_cluster(CLI::App& bench) {
  auto options = std::make_shared<BenchCluster>();
  CLI::App& command = *bench.add_subcommand("cluster", "The whole system on this machine, with real packets");
  add_seconds(command, options->schedule.length);
  command.add_flag("--json", options->json, "Print one JSON object");
  command.add_option("--data-dir", options->data_dir, "Keep the cluster's data and logs in this new folder");
  add_load_flags(command, options->workload);
  add_shape_flags(command, options->shape);
  add_chain_flags(command, options->workload);
  add_path_flags(command, options->workload);
  cli::on_run(command, [options] { return options->run(); });
}

}  // namespace cw::lab
