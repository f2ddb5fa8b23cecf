#pragma once

#include "lab/faults/catalogue.h"
#include "lab/live/experiment.h"

namespace cw::lab {

struct TrialOptions {
  // Light enough for two cores. One ledger node is spare, so that replicas move.
  Shape shape{.servers_per_host = 2, .spares = 1, .ledgers = 6, .gateways = 2, .groups = 2};
  Workload workload{
      .chains = 10,
      .rate = 3000,
      .tamper = {.attacks = every_attack(), .packets = 0.001, .last_packets = 0.001, .strays = 1},
      .repeats = 0.005,
      .tick = kMillisecond,
      .source_tick = kMillisecond};
  Nanos length = 20 * kSecond;     // No fault begins later.
  std::vector<std::string> kinds;  // Empty for all.
  bool overlap = false;            // Each lane runs its faults at the same time as the others.
  bool alerts = false;
  bool drill = false;               // Stages the faults of drill.h instead. Needs `alerts`.
  std::string data_dir;             // Empty for a temporary one.
  bool keep_if_wrong = true;        // Whether a temporary one outlasts a run that breaks a promise.
  std::string verdict_log;          // Empty for one in the data folder.
  Experiment::ClientFilter filter;  // Stands between the first readers and the gateways.
};

struct FaultRecord {
  std::string kind;
  Impact impact;
};

struct TrialResult {
  std::vector<FaultRecord> faults;
  Summary summary;
  std::map<std::string, std::set<std::string>> alerts;  // The faults during which each fired.
};

// Runs a cluster under traffic, tampering and faults, and checks the record. Tells each fault on stderr.
Result<TrialResult> run_trial(const TrialOptions& options);

}  // namespace cw::lab
