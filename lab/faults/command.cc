#include "lab/faults/command.h"

#include "lab/commands/flags.h"
#include "lab/faults/drill.h"
#include "lab/faults/trial.h"

namespace cw::lab {
namespace {

using Figures = nlohmann::ordered_json;

struct Faults {
  TrialOptions trial;
  std::optional<Attach> attach;
  bool json = false;
  bool list = false;
};

Figures impact_figures(const Impact& impact) {
  return {{"recovery_ms", impact.recovery / kMillisecond},
          {"traffic_gap_ms", impact.traffic_gap / kMillisecond},
          {"verdict_gap_ms", impact.verdict_gap / kMillisecond},
          {"behind_ms", impact.behind / kMillisecond},
          {"untold_ms", impact.untold / kMillisecond},
          {"others_delay_ms", impact.others_delay / kMillisecond}};
}

Figures trial_figures(const TrialOptions& options, const TrialResult& result) {
  std::map<std::string, Impact> worst;
  Counts counts;
  Nanos recovery = 0;
  for (const FaultRecord& fault : result.faults) {
    worst[fault.kind].take_worst(fault.impact);
    ++counts[fault.kind];
    recovery = std::max(recovery, fault.impact.recovery);
  }
  const Tally tally = result.summary.all();
  Figures figures = {{"seed", options.workload.seed},         {"attach", attach_name(options.shape.attach)},
                     {"faults", result.faults.size()},        {"blocks", tally.blocks},
                     {"violations", tally.wrong()},           {"recovery_max_ms", recovery / kMillisecond},
                     {"violations_by_name", tally.violations}};
  const Figures all = figures_of(result.summary);
  for (const char* name : {"examples", "unjudged_packets", "checked", "kinds", "oddities",
                           "packets_by_outcome", "timely_coverage", "lost_by_taps", "lost_by_lab"}) {
    figures[name] = all.at(name);
  }
  for (const auto& [kind, impact] : worst) {
    Figures& row = figures["by_fault"][kind] = {{"count", counts[kind]}};
    if (!options.overlap) row.update(impact_figures(impact));
  }
  if (options.alerts) figures["alerts"] = result.alerts;
  return figures;
}

Result<int> run(Faults options) {
  if (options.trial.drill) options.attach = Attach::kInline;
  if (Status chosen = choose_attach(options.attach, options.trial.shape); !chosen) return chosen.error();
  if (options.list) {
    for (const FaultKind& kind : all_fault_kinds(options.trial.shape.attach)) fmt::print("{}\n", kind.name);
    return 0;
  }
  if (options.trial.drill) {
    if (Status prepared = prepare_for_drill(); !prepared) return prepared.error();
    options.trial.alerts = true;
    options.trial.length = kDrillLength;
  }
  const auto result = run_trial(options.trial);
  if (!result) return result.error();
  print_figures(trial_figures(options.trial, *result), options.json);
  return result->summary.right() ? 0 : 1;
}

}  // namespace

void add_faults(CLI::App& app) {
  auto options = std::make_shared<Faults>();
  TrialOptions& trial = options->trial;
  CLI::App& command = *app.add_subcommand("faults", "Check every promise while a local cluster's nodes fail");
  add_seconds(command, trial.length);
  command.add_flag("--json", options->json, "Print one JSON object");
  command.add_flag("--list", options->list, "Name the kinds of fault");
  command.add_option("--only", trial.kinds, "Stage only these kinds")->delimiter(',');
  command.add_flag("--overlap", trial.overlap, "Harm taps, verifiers, ledgers and gateways at the same time");
  command.add_flag("--alerts", trial.alerts, "Run Prometheus with the alert rules, and say which fired");
  add_attach_flag(command, options->attach);
  command.add_option("--servers", trial.shape.servers_per_host, "Four give the whole reference placement")
      ->check(CLI::Range(2, 20))
      ->capture_default_str();
  command
      .add_flag("--drill", trial.drill, "Hold one fault for each alert rule until it fires; takes 11 minutes")
      ->excludes("--only", "--overlap", "--seconds", "--attach");
  command.add_option("--data-dir", trial.data_dir, "Keep the cluster's data and logs in this new folder");
  command.add_option("--verdict-log", trial.verdict_log,
                     "Write all that the first readers read to this file");
  add_load_flags(command, trial.workload);
  command.get_option("--chains")->check(CLI::Range(2, 400))->description("Besides the probes");
  add_chain_flags(command, trial.workload);
  add_path_flags(command, trial.workload);
  cli::on_run(command, [options] { return run(*options); });
}

}  // namespace cw::lab
