#include "lab/bench/core_ledger.h"

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "lab/ledger/rig.h"
#include "os/clock.h"

namespace cw::lab {

Result<LedgerFigures> measure_ledger(const LedgerLoad& load) {
  const auto opened = LedgerRig::open(load.replicas, load.layout);
  if (!opened) return opened.error();
  LedgerRig& rig = **opened;
  std::vector<VerdictMaker> makers;
  for (ChainId chain = 1; chain <= load.chains; ++chain) makers.emplace_back(load.seed, chain, load.calls);

  const Nanos began = io::monotonic_now();
  rig.start_writers(std::move(makers), 0);
  std::this_thread::sleep_for(std::chrono::duration<double>(load.seconds));
  if (const Status stopped = rig.stop_writers(); !stopped) return stopped.error();
  const double seconds = static_cast<double>(io::monotonic_now() - began) / kSecond;

  if (const Status right = rig.check_all(); !right) return right.error();
  const auto bytes = rig.bytes_on_disk();
  if (!bytes) return bytes.error();
  const uint64_t verdicts = rig.verdicts_saved();
  if (verdicts == 0)
    return fail(Code::kInvalid, "no verdict was saved in {} s; give it longer", load.seconds);
  return LedgerFigures{verdicts, static_cast<double>(verdicts) / seconds,
                       static_cast<double>(*bytes) / static_cast<double>(verdicts)};
}

void add_ledger_bench(CLI::App& bench) {
  const std::map<std::string, ledger::Layout> layouts{
      {"pages", {}}, {"batches", {.least_page = 1}}, {"rows", {.least_page = 1, .full_page = 1}}};
  const auto load = std::make_shared<LedgerLoad>();
  const auto layout = std::make_shared<std::string>("pages");
  CLI::App& command = *bench.add_subcommand("ledger", "Verdicts a second and bytes a verdict, for one group");
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", load->seed);
  command.add_option("--seconds", load->seconds)->check(CLI::PositiveNumber);
  command.add_option("--replicas", load->replicas)->check(CLI::Range(1, 7));
  command.add_option("--chains", load->chains)->check(CLI::PositiveNumber);
  command.add_option("--calls", load->calls, "Flows of their own on each chain")
      ->check(CLI::Range(0, 250'000));
  command.add_option("--layout", *layout, "Store pages, or a row for each batch, or one for each verdict")
      ->check(CLI::IsMember(layouts));
  command.add_flag("--json")->description("Print the figures as JSON, which is also the default");
  cli::on_run(command, [=]() -> Result<int> {
    load->layout = layouts.at(*layout);
    const auto figures = measure_ledger(*load);
    if (!figures) return figures.error();
    fmt::print("{}\n", nlohmann::json{{"verdicts", figures->verdicts},
                                      {"ledger_verdicts_per_s", figures->verdicts_per_s},
                                      {"ledger_bytes_per_verdict", figures->bytes_per_verdict}}
                           .dump());
    return 0;
  });
}

}  // namespace cw::lab
