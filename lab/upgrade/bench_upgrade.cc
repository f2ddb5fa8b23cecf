#include "lab/upgrade/bench_upgrade.h"

#include <future>

#include "lab/commands/flags.h"
#include "lab/commands/local_run.h"
#include "lab/live/verdict_log.h"
#include "lab/upgrade/operator.h"

namespace cw::upgrade {
namespace {

using lab::lab_now;

constexpr size_t kUpgradedServers = 4;  // So each of a chain's functions is on another.
constexpr double kTypicalServerRate = 4'200;
constexpr Nanos kReadersPatience = 60 * kSecond;
// For 33 s after its witness first starts, a function that may drop could hold older packets. So an injection
// there is only doubted, with or without an upgrade.
constexpr Nanos kWitnessesAreNew = 34 * kSecond;
constexpr Nanos kFollowKeysEvery = 5 * kMillisecond;

struct BenchUpgrade {
  lab::Shape shape{.servers_per_host = kUpgradedServers, .gateways = 2, .runs_servers_apart = true};
  lab::Workload workload{.chains = 0,
                         .rate = kUpgradedServers * kTypicalServerRate,
                         .tamper = {.packets = 1e-3, .strays = 0.2},
                         .trains_from = lab::kReferenceTrainsFrom};
  lab::Schedule schedule{.length = 20 * kSecond, .lead_in = 4 * kSecond};
  Nanos settling = kWitnessesAreNew;
  lab::LocalRun local;

  Result<lab::Summary> run_rollout(lab::Testbed& testbed) {
    const auto listener = lab::open_verdict_log(local.verdict_log);
    if (!listener) return listener.error();
    std::optional<lab::DeedLog> deeds;
    lab::Experiment experiment(*listener);
    if (!local.data_dir.empty())
      experiment.tell_truth(
          std::bind_front(&lab::DeedLog::see, &deeds.emplace(local.data_dir, testbed.plan())));
    if (Status added = experiment.add_host(testbed.plan(), testbed.network()); !added) return added.error();
    if (Status current = experiment.wait_current(lab_now() + kReadersPatience); !current)
      return current.error();
    schedule.start = lab_now() + lab::kStartIn;
    if (Status started = experiment.start(schedule); !started) return started.error();
    auto rollout = std::async(std::launch::async, roll_out, std::ref(testbed), schedule.measured());
    while (lab_now() < schedule.stop()) {
      experiment.follow_keys();
      lab::sleep_until(lab_now() + kFollowKeysEvery);
    }
    const Status rolled_out = rollout.get();
    lab::Summary summary = experiment.finish();
    return rolled_out ? Result<lab::Summary>(std::move(summary)) : rolled_out.error();
  }

  Result<int> run() {
    if (Status chosen = lab::choose_attach(lab::Attach::kKernel, shape); !chosen) return chosen.error();
    if (workload.chains == 0) workload.chains = std::max(1.0, workload.rate / lab::kReferenceChainRate);
    const auto testbed = lab::Testbed::start_local(shape, workload, local.data_dir);
    if (!testbed) return testbed.error();
    lab::sleep_until(lab_now() + settling);
    const auto summary = run_rollout(**testbed);
    if (!summary) return summary.error();

    const lab::Tally tally = summary->all();
    nlohmann::ordered_json figures{{"seed", workload.seed},
                                   {"deeds", lab::sum_of(tally.tamperings)},
                                   {"deeds_told", lab::sum_of(tally.reported)}};
    const nlohmann::ordered_json all = lab::figures_of(*summary);
    for (const char* name : {"offered_pps", "timely_coverage", "packets_by_outcome", "verdict_delay_max_ms",
                             "behind_max_ms", "wrong_verdicts", "verdicts_lost", "unjudged_packets", "kinds",
                             "oddities", "violations", "examples"})
      figures[name] = all.at(name);
    figures["timeline"] = lab::timeline_of(tally);
    lab::print_figures(figures, local.json);
    return summary->right() ? 0 : 1;
  }
};

}  // namespace

void add_bench_upgrade(CLI::App& bench) {
  auto options = std::make_shared<BenchUpgrade>();
  CLI::App& command =
      *bench.add_subcommand("upgrade", "Servers go to the next edition, under tampering and leader kills");
  lab::add_seconds(command, options->schedule.length);
  options->local.add_to(command);
  lab::add_duration(command, "--settle", options->settling, "From the cluster's start to the first packet");
  lab::add_load_flags(command, options->workload);
  lab::add_path_flags(command, options->workload);
  cli::on_run(command, [options] { return options->run(); });
}

}  // namespace cw::upgrade
