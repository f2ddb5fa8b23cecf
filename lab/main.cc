#include "cli/commands.h"
#include "lab/bench/channel.h"
#include "lab/bench/core.h"
#include "lab/bench/core_ledger.h"
#include "lab/bench/core_tagger.h"
#include "lab/bench/detect.h"
#include "lab/bench/digest_bench.h"
#include "lab/bench/idle_bench.h"
#include "lab/bench/neighbours.h"
#include "lab/bench/reads_bench.h"
#include "lab/bench/replica_bench.h"
#include "lab/bench/transport_bench.h"
#include "lab/cloud/bench_cloud.h"
#include "lab/cluster_sim/command.h"
#include "lab/commands/capture_command.h"
#include "lab/commands/live_commands.h"
#include "lab/crowd/bench_crowd.h"
#include "lab/failover/command.h"
#include "lab/faults/command.h"
#include "lab/fleet/bench_control.h"
#include "lab/forward/command.h"
#include "lab/upgrade/bench_upgrade.h"

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("Traffic, faults, checks and benchmarks for ChainWitness.", "chainwitness-lab");
  CLI::App& bench = *app.add_subcommand("bench", "Measure one part")->require_subcommand(1);
  cw::lab::add_digest_bench(bench);
  cw::lab::add_replica_bench(bench);
  cw::lab::add_ledger_bench(bench);
  cw::lab::add_reads_bench(bench);
  cw::lab::add_bench_channel(bench);
  cw::lab::add_bench_neighbours(bench);
  cw::lab::add_bench_core(bench);
  cw::lab::add_bench_detect(bench);
  cw::lab::add_bench_failover(bench);
  cw::lab::add_idle_bench(bench);
  cw::lab::add_transport_bench(bench);
  cw::lab::add_demo(app);
  cw::lab::add_replay(app);
  cw::lab::add_capture(app);
  cw::lab::add_bench_cluster(bench);
  cw::lab::add_bench_overload(bench);
  cw::lab::add_send_and_path(app);
  cw::lab::add_faults(app);
  cw::lab::add_fleet(app);
  cw::lab::add_linked_run(app);
  cw::lab::add_bench_tagger(bench);
  cw::lab::add_bench_forward(bench);
  cw::lab::add_bench_taps(bench);
  cw::fleet::add_bench_control(bench);
  cw::crowd::add_bench_crowd(bench);
  cw::cloud::add_bench_cloud(bench);
  cw::upgrade::add_bench_upgrade(bench);
  cw::cluster_sim::add_simulate(app);
  return cw::cli::run(app, argc, argv);
}
