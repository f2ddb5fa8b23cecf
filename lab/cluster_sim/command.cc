#include "lab/cluster_sim/command.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "cli/commands.h"
#include "lab/cluster_sim/simulation.h"

namespace cw::cluster_sim {
namespace {

struct Arguments {
  uint64_t seed = 1;
  uint64_t seeds = 1;
  unsigned threads = std::thread::hardware_concurrency();
  bool verbose = false;
  bool small_logs = false;
};

struct Totals {
  std::map<std::string, uint64_t> counts;
  std::vector<Nanos> recoveries;
  std::vector<uint64_t> failed;
  std::map<std::string, std::set<uint64_t>> failed_by_kind;
  uint64_t fingerprint = 0;

  void add(uint64_t seed, const Report& report) {
    for (const auto& [name, count] : report.counts) counts[name] += count;
    recoveries.push_back(report.recovery);
    if (!report.violations.empty()) failed.push_back(seed);
    for (const std::string& kind : report.kinds) failed_by_kind[kind].insert(seed);
    if (!report.violations.empty() && report.kinds.empty()) failed_by_kind["other"].insert(seed);
    fingerprint += report.fingerprint;
  }
};

void print(uint64_t seed, const Report& report, bool verbose) {
  if (verbose) {
    for (const std::string& line : report.story) fmt::print("{}\n", line);
    for (const std::string& line : report.verdicts) fmt::print("{}\n", line);
  }
  for (const std::string& violation : report.violations | std::views::take(verbose ? 100 : 1))
    fmt::print("seed {}: {}\n", seed, violation);
}

void print(Totals totals) {
  std::ranges::sort(totals.recoveries);
  std::ranges::sort(totals.failed);
  const size_t seeds = totals.recoveries.size();
  const auto recovery = [&](size_t percent) {
    return totals.recoveries[(seeds - 1) * percent / 100] / kMillisecond;
  };
  nlohmann::json summary{
      {"seeds", seeds},
      {"failed_seeds", totals.failed},
      {"failed_by_kind", totals.failed_by_kind},
      {"fingerprint", fmt::format("{:016x}", totals.fingerprint)},
      {"recovery_ms", {{"p50", recovery(50)}, {"p99", recovery(99)}, {"max", recovery(100)}}}};
  for (const auto& [name, count] : totals.counts) summary[nlohmann::json::json_pointer("/" + name)] = count;
  fmt::print("{}\n", summary.dump());
}

Result<int> run(const Arguments& arguments) {
  spdlog::set_level(arguments.verbose ? spdlog::level::info : spdlog::level::critical);
  Totals totals;
  uint64_t begun = 0;
  std::mutex mutex;
  const auto work = [&] {
    for (std::unique_lock lock(mutex); begun < arguments.seeds;) {
      const uint64_t seed = arguments.seed + begun++;
      lock.unlock();
      const Report report =
          simulate(seed, {.list_verdicts = arguments.verbose, .small_logs = arguments.small_logs});
      lock.lock();
      print(seed, report, arguments.verbose);
      (void)std::fflush(stdout);
      totals.add(seed, report);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < std::min<uint64_t>(arguments.threads, arguments.seeds)) threads.emplace_back(work);
  threads.clear();
  print(totals);
  return totals.failed.empty() ? 0 : 1;
}

}  // namespace

void add_simulate(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(
      "simulate", "Check the promises on whole simulated clusters under faults; prints JSON");
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", arguments->seed, "The first seed");
  command.add_option("--seeds", arguments->seeds, "How many to run")->check(CLI::Range(1, 100'000'000));
  command.add_option("--threads", arguments->threads)->check(CLI::Range(1, 1024));
  command.add_flag("--verbose", arguments->verbose,
                   "Also print the nodes' logs, the faults and the verdicts");
  command.add_flag("--small-logs", arguments->small_logs,
                   "Give every tap logs that overrun in a few seconds");
  cli::on_run(command, [arguments] { return run(*arguments); });
}

}  // namespace cw::cluster_sim
