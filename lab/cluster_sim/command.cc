#include "lab/cluster_sim/command.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>
#include <random>
#include <ranges>
#include <thread>

#include "cli/commands.h"
#include "lab/cluster_sim/simulation.h"

namespace cw::cluster_sim {
namespace {

constexpr uint64_t kFreshSeedsApart = 1'000'000;

struct Arguments {
  uint64_t seed = 1;
  uint64_t seeds = 1;
  unsigned threads = std::thread::hardware_concurrency();
  bool fresh = false;
  bool verbose = false;
  bool small_logs = false;
  bool spares_taps = false;
  bool upgrades = false;
  bool kills_only_leaders = false;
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

void print(Totals totals, uint64_t first_seed) {
  std::ranges::sort(totals.recoveries);
  std::ranges::sort(totals.failed);
  const size_t seeds = totals.recoveries.size();
  const auto recovery = [&](size_t percent) {
    return totals.recoveries[(seeds - 1) * percent / 100] / kMillisecond;
  };
  for (const auto& [kind, failed] : totals.failed_by_kind)
    fmt::print("{}: {} of {} seeds, first {}\n", kind, failed.size(), seeds, *failed.begin());
  nlohmann::json summary{
      {"first_seed", first_seed},
      {"seeds", seeds},
      {"failed_seeds", totals.failed},
      {"failed_by_kind", totals.failed_by_kind},
      {"fingerprint", fmt::format("{:016x}", totals.fingerprint)},
      {"recovery_ms", {{"p50", recovery(50)}, {"p99", recovery(99)}, {"max", recovery(100)}}}};
  for (const auto& [name, count] : totals.counts) summary[nlohmann::json::json_pointer("/" + name)] = count;
  fmt::print("{}\n", summary.dump());
}

// A failed assertion ends every thread, so this is all that leads back to its seed.
thread_local std::string last_words;

void say_last_words(int signal) {
  (void)!::write(STDERR_FILENO, last_words.data(), last_words.size());
  (void)std::signal(signal, SIG_DFL);
  (void)std::raise(signal);
}

Result<int> run(Arguments arguments) {
  if (arguments.fresh) arguments.seed = uint64_t{std::random_device()()} * kFreshSeedsApart;
  for (const int signal : {SIGABRT, SIGSEGV}) (void)std::signal(signal, say_last_words);
  spdlog::set_level(arguments.verbose ? spdlog::level::info : spdlog::level::critical);
  Totals totals;
  uint64_t begun = 0;
  std::mutex mutex;
  const auto work = [&] {
    for (std::unique_lock lock(mutex); begun < arguments.seeds;) {
      const uint64_t seed = arguments.seed + begun++;
      lock.unlock();
      last_words = fmt::format("seed {} crashed\n", seed);
      const Report report = simulate(seed, {.list_verdicts = arguments.verbose,
                                            .small_logs = arguments.small_logs,
                                            .spares_taps = arguments.spares_taps,
                                            .upgrades = arguments.upgrades,
                                            .kills_only_leaders = arguments.kills_only_leaders});
      lock.lock();
      print(seed, report, arguments.verbose);
      (void)std::fflush(stdout);
      totals.add(seed, report);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < std::min<uint64_t>(arguments.threads, arguments.seeds)) threads.emplace_back(work);
  threads.clear();
  print(totals, arguments.seed);
  return totals.failed.empty() ? 0 : 1;
}

}  // namespace

void add_simulate(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(
      "simulate", "Check the promises on whole simulated clusters under faults; prints JSON");
  command.option_defaults()->always_capture_default();
  CLI::Option* seed = command.add_option("--seed", arguments->seed, "The first seed");
  command.add_flag("--fresh", arguments->fresh, "Draw the first seed at random")->excludes(seed);
  command.add_option("--seeds", arguments->seeds, "How many to run")->check(CLI::Range(1, 100'000'000));
  command.add_option("--threads", arguments->threads)->check(CLI::Range(1, 1024));
  command.add_flag("--verbose", arguments->verbose,
                   "Also print the nodes' logs, the faults and the verdicts");
  command.add_flag("--small-logs", arguments->small_logs,
                   "Give every tap logs that overrun in a few seconds");
  command.add_flag("--spare-taps", arguments->spares_taps,
                   "Harm no tap, change settings in bursts, and allow no gap");
  command.add_flag("--upgrade", arguments->upgrades, "Take the nodes to the next edition meanwhile");
  command.add_flag("--only-leaders", arguments->kills_only_leaders,
                   "Only kill leaders, and keep every chain busy");
  cli::on_run(command, [arguments] { return run(*arguments); });
}

}  // namespace cw::cluster_sim
