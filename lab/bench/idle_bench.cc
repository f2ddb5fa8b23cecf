#include "lab/bench/idle_bench.h"

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "lab/live/testbed.h"

namespace cw::lab {
namespace {

constexpr Nanos kSettle = 10 * kSecond;  // In which the verifier claims its chains.

struct IdleOptions {
  size_t chains = 10'000;
  double seconds = 20;
};

Result<int> bench_idle(const IdleOptions& options) {
  const auto testbed = Testbed::start_local({}, {.rates = std::vector<double>(options.chains)});
  if (!testbed) return testbed.error();
  const Nanos from = lab_now() + kSettle;
  const Costs costs = (*testbed)->measure({from, from + static_cast<Nanos>(options.seconds * kSecond)});

  const auto percent = [&](double cpu_seconds) {
    return std::round(cpu_seconds / options.seconds * 1e4) / 100;
  };
  nlohmann::ordered_json report;
  double total = 0;
  for (const auto& [role, cpu_seconds] : costs.cpu_seconds) {
    report["percent_of_a_core_by_role"][role] = percent(cpu_seconds);
    total += cpu_seconds;
  }
  report["percent_of_a_core"] = percent(total);
  fmt::print("{}\n", report.dump());
  return 0;
}

}  // namespace

void add_idle_bench(CLI::App& bench) {
  const auto options = std::make_shared<IdleOptions>();
  CLI::App& command = *bench.add_subcommand("idle", "What a local cluster costs with no traffic or readers");
  command.option_defaults()->always_capture_default();
  command.add_option("--chains", options->chains)->check(CLI::Range(1, 50'000));
  command.add_option("--seconds", options->seconds)->check(CLI::Range(1.0, 3600.0));
  cli::on_run(command, [options] { return bench_idle(*options); });
}

}  // namespace cw::lab
