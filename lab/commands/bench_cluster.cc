#include "lab/commands/flags.h"
#include "lab/commands/live_commands.h"
#include "lab/commands/local_run.h"
#include "lab/live/untapped.h"

namespace cw::lab {
namespace {

// A busy server is the cheapest for each packet. With its station it needs about ten threads that seldom
// wait for a core, so a smaller machine gets a far lighter load.
constexpr size_t kCoresPerServer = 10;
constexpr double kBusyServerRate = 300'000;
constexpr double kSmallMachineRatePerCore = 5'000;

constexpr Nanos kAfterTheft = 6 * kSecond;

double default_rate() {
  const size_t busy_servers = usable_cores() / kCoresPerServer;
  return busy_servers > 0 ? kBusyServerRate * busy_servers : kSmallMachineRatePerCore * usable_cores();
}

struct BenchCluster {
  Shape shape{.servers_per_host = 0};
  Workload workload{.chains = 0,
                    .rate = default_rate(),
                    .tamper = {.packets = 1e-5, .strays = 0.2},
                    .trains_from = kReferenceTrainsFrom};
  Schedule schedule{.length = 20 * kSecond};
  LocalRun local;
  std::optional<Attach> attach;
  bool only_untapped = false;
  bool against_untapped = false;

  Result<int> run() {
    if (Status chosen = choose_attach(attach, shape); !chosen) return chosen.error();
    if (shape.servers_per_host == 0)
      shape.servers_per_host = std::max<size_t>(1, usable_cores() / kCoresPerServer);
    if (workload.chains == 0) workload.chains = std::max(1.0, workload.rate / kReferenceChainRate);
    fmt::print(stderr, "{} packets a second on {} chains and {} servers, attached {}\n", workload.rate,
               workload.chains, shape.servers_per_host,
               shape.attach == Attach::kKernel ? "in the kernel" : "inline");
    std::optional<Summary> untapped;
    if (only_untapped || against_untapped) {
      auto summary = run_untapped(shape, workload, schedule);
      if (!summary) return summary.error();
      untapped = std::move(*summary);
    }
    if (only_untapped) {
      print_figures(untapped_figures(*untapped), local.json);
      return 0;
    }
    local.theft.seed = workload.seed;
    if (local.theft.share > 0) schedule.lead_out = kAfterTheft;
    const auto testbed = Testbed::start_local(shape, workload, local.data_dir);
    if (!testbed) return testbed.error();
    return local.run(**testbed, schedule,
                     {{"chains", workload.chains},
                      {"servers", shape.servers_per_host},
                      {"attach", attach_name(shape.attach)},
                      {"placement", shape.placement == Placement::kReference ? "reference" : "together"},
                      {"witness", shape.linked_witnesses ? "library" : "process"},
                      {"own_load", workload.conditions.own_load},
                      {"source_tick_us", workload.source_tick / kMicrosecond},
                      {"trains_from", workload.trains_from},
                      {"seed", workload.seed}},
                     untapped);
  }
};

}  // namespace

void add_bench_cluster(CLI::App& bench) {
  auto options = std::make_shared<BenchCluster>();
  CLI::App& command = *bench.add_subcommand("cluster", "The whole system on this machine, with real packets");
  add_seconds(command, options->schedule.length);
  options->local.add_to(command);
  add_attach_flag(command, options->attach);
  CLI::Option* untapped =
      command.add_flag("--untapped", options->only_untapped, "Carry the traffic with no ChainWitness at all");
  command
      .add_flag("--against-untapped", options->against_untapped,
                "Do that first, and tell what ChainWitness adds to the whole machine's CPU")
      ->excludes(untapped);
  CLI::Option* steal = command
                           .add_option("--steal", options->local.theft.share,
                                       "Take this share of each core, 5 to 50 ms at a time")
                           ->check(CLI::Range(0.0, 0.9));
  command.add_flag("--steal-together", options->local.theft.together, "From all cores at the same moments")
      ->needs(steal);
  add_load_flags(command, options->workload);
  add_shape_flags(command, options->shape);
  add_chain_flags(command, options->workload);
  add_path_flags(command, options->workload);
  cli::on_run(command, [options] { return options->run(); });
}

}  // namespace cw::lab
