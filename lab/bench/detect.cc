#include "lab/bench/detect.h"

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/verdict_text.h"
#include "cli/commands.h"
#include "lab/check/examples.h"
#include "lab/rig/rig.h"

namespace cw::lab {
namespace {

struct DetectOptions {
  uint64_t seed = 1;
  uint64_t trials = 10'000;
  unsigned threads = std::thread::hardware_concurrency();
  std::string trace;
  std::string only;
  std::optional<uint64_t> chain;
};

constexpr double kAnyRate = -1;  // From 10 to 20,000 packets a second.

struct Scenario {
  std::string name;
  Rig::Settings settings;
};

// Each chain of this scenario has conditions of its own.
constexpr const char* kRepeatsUnderStress = "repeats_under_stress";

void draw_conditions(Rig::Settings& settings) {
  Random random(scramble(settings.seed, 1));
  settings.rate = std::min(settings.rate, 6000.0);
  settings.flows = random.chance(0.5)   ? pb::FLOWS_AUTO
                   : random.chance(0.5) ? pb::FLOWS_CHAIN
                                        : pb::FLOWS_CONNECTION;
  PathConditions& path = settings.path;
  if (random.chance(0.3)) path.reorder = 0.01;
  if (random.chance(0.3)) path.jitter = 2 * kMillisecond;
  if (random.chance(0.3)) path.jam = 10 * kMillisecond;
  if (random.chance(0.3)) path.ips_drops = 0.01;
  if (random.chance(0.3)) {
    path.stall_every = 5 * kSecond;
    path.stall_for = static_cast<Nanos>(random.between(0.05, 1) * kSecond);
  }
}

std::vector<Scenario> scenarios(const std::shared_ptr<const Trace>& trace) {
  const PathConditions rough{.jitter = 2 * kMillisecond,
                             .load = 0.95,
                             .reorder = 0.01,
                             .stall_every = 10 * kSecond,
                             .stall_for = kSecond};
  const TamperSettings single{.attacks = every_attack(), .packets = 0.003};
  std::vector<Scenario> all;
  const auto add = [&](const char* name, const TamperSettings& tamper,
                       double rate = kAnyRate) -> Rig::Settings& {
    Scenario& scenario = all.emplace_back();
    scenario.name = name;
    scenario.settings.rate = rate;
    scenario.settings.tamper = tamper;
    return scenario.settings;
  };
  add("single_packets", single);
  Rig::Settings& queries = add("one_packet_flows", single);
  queries.shares = {1, 0, 0};
  queries.flows = pb::FLOWS_CONNECTION;
  add("last_packets", {.last_packets = 0.02});
  add("whole_connections", {.connections = 0.01});
  add("quiet_chains", {.packets = 0.3}, 0.5).shares = {1, 0, 0};
  add("every_third_packet", {.packets = 0.3}, 100);
  add("idle_chains", {.strays = 1}, 0);
  add("timing_jammed", single).path.jam = 10 * kMillisecond;
  add("rough_path", single).path = rough;
  add("repeats", {.attacks = {Attack::kDrop, Attack::kModify}, .packets = single.packets}).repeats = 0.1;
  add("repeat_patterns", single).repeat_patterns = 0.01;
  add("identical_streams", {.attacks = {Attack::kDrop, Attack::kEnvelope}, .packets = single.packets}, 100)
      .repeat_patterns = 0.5;
  add("envelopes", {.attacks = {Attack::kEnvelope}, .packets = single.packets});
  add("provoked_lapses", single).mishaps = {.failed_sends = 1e-4, .provoked = 1};
  Rig::Settings& passive = add("passive_taps", single);
  passive.passive = true;
  passive.mishaps = {.unlogged = 1e-4, .provoked = 0.1};
  add("ips", single).path.ips_drops = 0.01;
  add(kRepeatsUnderStress, single).repeats = 0.5;
  if (trace) add("trace", single).path.trace = trace;
  return all;
}

struct Score {
  std::array<Audit::Acts, 4> acts;
  uint64_t chains = 0;
  uint64_t blocks = 0;
  std::vector<std::string> wrong;

  // Kinds that the scenario does not make on purpose, as drops by lossy links, are not waited for.
  bool enough(uint64_t trials) const {
    const uint64_t most = std::ranges::max(acts, {}, &Audit::Acts::done).done;
    return most >= trials && std::ranges::all_of(acts, [&](const Audit::Acts& kind) {
             return kind.done >= trials || kind.done < most / 20;
           });
  }
};

void list(Rig& rig) {
  for (const std::string& line : list_acts(rig.history())) fmt::print("{}\n", line);
  for (const Verdict& verdict : rig.verdicts()) {
    fmt::print("{}\n", format_line("", verdict, false));
    for (const Finding& finding : verdict.findings) fmt::print("  {}\n", format_findings({finding}));
  }
}

Score run(const Scenario& scenario, const DetectOptions& options) {
  Score score;
  std::mutex mutex;
  const auto work = [&] {
    for (std::unique_lock lock(mutex); options.chain ? score.chains == 0 : !score.enough(options.trials);) {
      Rig::Settings settings = scenario.settings;
      settings.seed = options.chain.value_or(scramble(options.seed, score.chains + 1) >> 32);
      ++score.chains;
      lock.unlock();
      if (settings.rate == kAnyRate) settings.rate = std::pow(10, Random(settings.seed).between(1, 4.3));
      if (scenario.name == kRepeatsUnderStress) draw_conditions(settings);
      settings.start_up = verify::kStallLimit + kSecond;
      Rig rig(settings);
      rig.run_traffic(static_cast<Nanos>(std::clamp(30'000 / (settings.rate + 1), 4.0, 120.0) * kSecond));
      const Audit audit = rig.finish();

      if (options.chain) list(rig);

      lock.lock();
      score.blocks += audit.blocks;
      for (size_t kind = 0; kind < audit.acts.size(); ++kind) score.acts[kind] += audit.acts[kind];
      for (const std::string& wrong : audit.wrong) {
        score.wrong.push_back(fmt::format("seed {}, rate {}: {}", settings.seed, settings.rate, wrong));
      }
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < options.threads) threads.emplace_back(work);
  threads.clear();
  return score;
}

Result<int> run_all(const DetectOptions& options) {
  Result<std::shared_ptr<const Trace>> trace =
      options.trace.empty() ? std::shared_ptr<const Trace>() : read_trace(options.trace);
  if (!trace) return trace.error();
  nlohmann::ordered_json report;
  Audit::Acts all;
  uint64_t wrong = 0;
  std::vector<std::string> examples;
  for (const Scenario& scenario : scenarios(*trace)) {
    if (!options.only.empty() && scenario.name != options.only) continue;
    const Score score = run(scenario, options);
    nlohmann::ordered_json row = {{"blocks", score.blocks}, {"wrong", score.wrong.size()}};
    for (size_t kind = 0; kind < score.acts.size(); ++kind) {
      const Audit::Acts& acts = score.acts[kind];
      row[std::string(name_of(static_cast<Kind>(kind)))] = {{"done", acts.done},
                                                            {"tampered", acts.tampered},
                                                            {"exact", acts.exact},
                                                            {"excused", acts.unknown},
                                                            {"cancelled", acts.cancelled}};
      all += acts;
    }
    for (const std::string& line : score.wrong) keep_example(examples, scenario.name + ": " + line);
    fmt::print("{} {}\n", scenario.name, row.dump());
    wrong += score.wrong.size();
    report["scenarios"][scenario.name] = row;
  }
  report.update({{"tamperings", all.done},
                 {"tampered", all.tampered},
                 {"exact", all.exact},
                 {"excused", all.unknown},
                 {"cancelled", all.cancelled},
                 {"wrong_verdicts", wrong},
                 {"examples", examples}});
  fmt::print("{}\n", report.dump());
  return wrong == 0 ? 0 : 1;
}

}  // namespace

void add_bench_detect(CLI::App& bench) {
  const auto options = std::make_shared<DetectOptions>();
  CLI::App& command =
      *bench.add_subcommand("detect", "Tamperings caught and named, on simulated chains; prints JSON");
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", options->seed);
  command.add_option("--trials", options->trials, "At least this many of each kind, in each scenario");
  command.add_option("--threads", options->threads)->check(CLI::Range(1, 1024));
  command.add_option("--jitter-trace", options->trace, "Adds a scenario with this file's delays");
  command.add_option("--only", options->only, "Run one scenario");
  command
      .add_option("--chain", options->chain,
                  "Run only the chain with this seed, and list its tamperings and verdicts")
      ->needs("--only");
  cli::on_run(command, [options] { return run_all(*options); });
}

}  // namespace cw::lab
