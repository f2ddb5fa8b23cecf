#include "lab/bench/channel.h"

#include <chrono>
#include <mutex>
#include <nlohmann/json.hpp>
#include <ranges>
#include <thread>

#include "base/text.h"
#include "cli/commands.h"
#include "lab/channel/duel.h"
#include "lab/channel/rivals.h"
#include "lab/rig/rig.h"
#include "tap/tagger_settings.h"

namespace cw::lab {
namespace {

using channel::Figures;
using Clock = std::chrono::steady_clock;
using Report = nlohmann::ordered_json;

constexpr Nanos kLongestChain = 120 * kSecond;
constexpr Nanos kShortestChain = 4 * kSecond;
constexpr Nanos kFleetTime = 30 * kSecond;
constexpr Nanos kVerifierTime = 200 * kSecond;
constexpr double kPacketsPerChain = 1e6;
constexpr uint64_t kMostRivalMacs = 20'000;
constexpr double kCallRate = 50;

struct ChannelOptions {
  uint64_t seed = 1;
  uint64_t chains = 0;
  uint64_t blocks = 0;
  double seconds = 10;
  unsigned threads = std::max(1U, std::thread::hardware_concurrency());
  bool json = false;
  bool rivals = false;

  std::string traffic = "steady";
  std::string capture;
  std::string trace;
  std::string flows = "auto";
  double rate = kCallRate;
  size_t connections = 1;
  double flood = 0;
  Nanos flood_every = 0;
  bool model_only = false;
  std::optional<channel::Contender> duel;
  bool timing_alone = false;
  channel::Scenario scenario;

  channel::Recorded recorded;
  std::vector<double> fleet_rates;
};

Status resolve(ChannelOptions& options) {
  const Result<pb::FlowPolicy> policy = tap::parse_flow_policy(options.flows);
  if (!policy) return policy.error();
  options.scenario.flows = *policy;
  options.scenario.evidence = !options.timing_alone;
  if (!options.trace.empty()) {
    const auto trace = read_trace(options.trace);
    if (!trace) return trace.error();
    options.scenario.path.trace = *trace;
  }
  if (!options.capture.empty()) {
    const Result<channel::Recorded> recorded = channel::read_recorded(options.capture);
    if (!recorded) return recorded.error();
    options.recorded = *recorded;
  }
  if (options.traffic == "fleet") {
    if (options.chains == 0) return fail(Code::kInvalid, "--traffic fleet needs --chains");
    options.fleet_rates = chain_rates(options.chains, options.chains * kReferenceChainRate, options.seed);
  }
  return {};
}

Figures simulate_chain(const ChannelOptions& options, uint64_t chain) {
  const uint64_t seed = scramble(options.seed, chain);
  const auto run = [&](channel::Traffic traffic, double rate, Nanos duration) {
    if (options.flood > 0) traffic = channel::with_flood(traffic, options.flood, options.flood_every, seed);
    if (options.duel) return channel::duel(*options.duel, options.scenario, traffic, rate, duration, seed);
    return channel::simulate(options.scenario, traffic, rate, duration, seed);
  };
  if (options.recorded) {
    const Nanos length = std::max(options.recorded->back().time, kSecond);
    return run(channel::recorded_traffic(options.recorded, seed), 1e9 * options.recorded->size() / length,
               length - 2 * kSecond);
  }
  if (options.traffic == "fleet") {
    const double rate = options.fleet_rates[chain];
    return run(channel::mixed_traffic(rate, seed), rate, kFleetTime);
  }
  const double rate = options.rate;
  const Nanos duration =
      std::clamp<Nanos>(kPacketsPerChain / (rate + options.flood) * kSecond, kShortestChain, kLongestChain);
  if (options.traffic == "queries") return run(channel::query_traffic(rate, seed), rate, duration);
  if (const auto mix = named_mixes().find(options.traffic); mix != named_mixes().end())
    return run(channel::mixed_traffic(rate, seed, mix->second), rate, duration);
  return run(channel::steady_traffic(rate, options.connections, seed), rate, duration);
}

struct ChannelTotals {
  Figures figures;
  uint64_t chains = 0;
  double worst_chain = 1;       // The coverage of the worst that carried kCallRate or more.
  double worst_busy_chain = 1;  // The same, going by the packets that it really sent.
};

// Simulates one chain after another on every thread, until the options' limit.
ChannelTotals simulate_chains(const ChannelOptions& options) {
  const Clock::time_point start = Clock::now();
  ChannelTotals totals;
  std::mutex mutex;
  const auto take_chain = [&]() -> std::optional<uint64_t> {
    const std::scoped_lock lock(mutex);
    const bool more = options.chains > 0 ? totals.chains < options.chains
                      : options.blocks > 0
                          ? totals.figures.untouched.blocks < options.blocks
                          : std::chrono::duration<double>(Clock::now() - start).count() < options.seconds;
    return more || totals.chains == 0 ? std::optional(totals.chains++) : std::nullopt;
  };
  const auto work = [&] {
    while (const std::optional<uint64_t> chain = take_chain()) {
      const Figures figures = simulate_chain(options, *chain);
      const std::scoped_lock lock(mutex);
      totals.figures += figures;
      if (figures.rate() >= kCallRate)
        totals.worst_busy_chain = std::min(totals.worst_busy_chain, figures.coverage());
      if (options.fleet_rates.empty() || options.fleet_rates[*chain] >= kCallRate) {
        totals.worst_chain = std::min(totals.worst_chain, figures.coverage());
      }
    }
  };
  std::vector<std::jthread> threads;
  threads.reserve(options.threads);
  for (unsigned i = 0; i < options.threads; ++i) threads.emplace_back(work);
  threads.clear();
  return totals;
}

Report describe(const ChannelTotals& totals) {
  const Figures& all = totals.figures;
  const auto micros = [](const Histogram& of, double share) { return of.quantile(share) / kMicrosecond; };
  return {
      {"blocks", all.untouched.blocks},
      {"clean_share", all.clean_share()},
      {"false_tampered", all.false_tampered},
      {"false_clean", all.false_clean},
      {"touched_blocks", all.touched.blocks},
      {"chains", totals.chains},
      {"packets", all.sent},
      {"coverage", all.coverage()},
      {"timely_coverage", all.timely_coverage()},
      {"worst_chain_coverage", totals.worst_chain},
      {"worst_coverage_at_measured_50_pps", totals.worst_busy_chain},
      {"clean_packet_share", Figures::share(all.clean.packets, all.untouched.packets)},
      {"own_flow_packet_share", Figures::share(all.own.packets, all.untouched.packets)},
      {"packets_per_block", Figures::share(all.untouched.packets, all.untouched.blocks)},
      {"delayed_share", Figures::share(all.held, all.sent)},
      {"added_delay_p99_us", std::min(micros(all.added_delay, 0.99), all.longest_delay / kMicrosecond)},
      {"added_delay_max_us", all.longest_delay / kMicrosecond},
      {"added_delay_p50_us", micros(all.added_delay, 0.5)},
      {"verdict_delay_p50_ms", micros(all.verdict_delay, 0.5) / 1000},
      {"verdict_delay_50pps_p99_ms", micros(all.call_verdict_delay, 0.99) / 1000},
      {"rounds", all.rounds},
      {"spells_per_s", Figures::share(all.spells, all.chain_ms) * 1000},
      {"reports_per_s", Figures::share(all.reports, all.chain_ms) * 1000},
      {"urgent_reports_per_s", Figures::share(all.urgent_reports, all.chain_ms) * 1000},
      {"manifest_bytes_per_packet", Figures::share(all.manifest_bytes, all.sent)},
  };
}

void describe_rivals(const ChannelOptions& options, Report& report) {
  const auto failures = [&](channel::Rival rival, double rate) {
    return channel::failure_share(rival, options.scenario, rate, kMostRivalMacs, options.seed);
  };
  report["naive_false_flag_share"] = failures(channel::Rival::kNaive, kCallRate);
  if (!options.rivals) return;
  report["bch_false_flag_share"] = failures(channel::Rival::kBch, kCallRate);
}

// The simulation is told the truth about every packet, so it could hardly call honest traffic tampered. This
// sends some calls through the real taps and verifier as well. Returns how many of their verdicts are wrong.
uint64_t check_real_verifier(const ChannelOptions& options, Report& report) {
  constexpr int kExamples = 10;
  Rig::Settings settings{.seed = options.seed,
                         .rate = 10 * kCallRate,
                         .shares = {.dns = 0, .rtp = 1, .tcp = 0},
                         .flows = options.scenario.flows,
                         .path = options.scenario.path};
  settings.path.loss = 0;
  Rig rig(settings);
  rig.run_traffic(kVerifierTime);
  const Audit audit = rig.finish();
  for (const std::string& wrong : audit.wrong | std::views::take(kExamples))
    report["examples"].push_back(wrong);
  report["false_tampered"] = report["false_tampered"].get<uint64_t>() +
                             std::ranges::count(rig.verdicts(), Outcome::kTampered, &Verdict::outcome);
  report["real_verifier_blocks"] = audit.blocks;
  report["real_verifier_clean_share"] = Figures::share(audit.clean_blocks, audit.blocks);
  return audit.wrong.size();
}

Result<int> run(ChannelOptions& options) {
  if (const Status resolved = resolve(options); !resolved) return resolved.error();
  const ChannelTotals totals = simulate_chains(options);
  Report report = describe(totals);
  if (!options.model_only) describe_rivals(options, report);
  const uint64_t wrong = options.model_only ? 0 : check_real_verifier(options, report);
  if (options.json) {
    fmt::print("{}\n", report.dump());
  } else {
    for (const auto& item : report.items()) fmt::print("{:<30}{}\n", item.key(), item.value().dump());
  }
  const Figures& all = totals.figures;
  return wrong + all.false_clean + all.false_tampered > 0 || all.longest_delay > options.scenario.max_delay
             ? 1
             : 0;
}

void add_duration(CLI::App& command, const std::string& name, Nanos& value, const std::string& help) {
  const auto to_nanos = [](std::string& text) {
    const Result<Nanos> parsed = parse_duration(text);
    if (!parsed) return parsed.error().message;
    text = std::to_string(*parsed);
    return std::string();
  };
  command.add_option(name, value, help)
      ->transform(CLI::Validator(to_nanos, ""))
      ->type_name("DURATION")
      ->default_str(format_duration(value));
}

void add_scenario(CLI::App& command, ChannelOptions& options) {
  channel::Scenario& scenario = options.scenario;
  const CLI::Range share(0.0, 0.999);
  command.add_option("--flows", options.flows, "auto, connection or chain");
  add_duration(command, "--max-delay", scenario.max_delay, "The longest hold");
  add_duration(command, "--jitter", scenario.path.jitter, "The links' jitter over the whole chain");
  command.add_option("--steal", scenario.path.stolen.share, "The share of time that each server loses")
      ->check(CLI::Range(0.0, 0.9));
  command.add_option("--steal-busy", scenario.path.stolen.busy, "The share that its work needs")
      ->check(CLI::Range(0.0, 0.9));
  add_duration(command, "--stall-every", scenario.path.stall_every, "The mean time between stalls");
  add_duration(command, "--stall-for", scenario.path.stall_for, "The length of a stall");
  const std::map<std::string, JitterShape> shapes = {{"normal", JitterShape::kNormal},
                                                     {"exponential", JitterShape::kExponential},
                                                     {"pareto", JitterShape::kPareto}};
  command.add_option("--shape", scenario.path.shape, "The jitter's")
      ->transform(CLI::CheckedTransformer(shapes));
  command.add_option("--trace", options.trace, "A file of measured delays, in place of the jitter");
  command.add_option("--load", scenario.path.load, "Each function's load")->check(share);
  command.add_option("--own-load", scenario.path.own_load, "The most of it that is the chain's own")
      ->check(share);
  command.add_option("--loss", scenario.path.loss, "The share of packets that links lose")->check(share);
  command.add_option("--reorder", scenario.path.reorder, "The share of packets reordered")->check(share);
  command.add_option("--firewall-drops", scenario.path.firewall_drops, "The share blocked")->check(share);
  command.add_option("--functions", scenario.path.functions, "On the path")->check(CLI::Range(3, 15));
  add_duration(command, "--path-spread", scenario.path.spread, "How far apart the connections' paths are");
  command.add_option("--paths", scenario.path.paths, "How many those are")->check(CLI::Range(2, 1000));
  add_duration(command, "--packet-time", scenario.path.packet_time, "A bottleneck's time for each packet");
  add_duration(command, "--queue", scenario.path.queue, "Its longest queue");
  command.add_option("--others", scenario.path.others, "The share of it that other traffic takes")
      ->check(share);
  command.add_flag("--restamp", scenario.strip_timing, "Undo the holds, so that nothing should be clean");
  command.add_option("--alter", scenario.altered, "The share of packets altered")->check(share);
  command.add_option("--planned-noise-us", scenario.planned_noise_us,
                     "Plan for this, and hear no reports, as `tag` does");
  command.add_flag("--timing-alone", options.timing_alone, "Use no receipts and no evidence");
}

}  // namespace

void add_bench_channel(CLI::App& bench) {
  const auto options = std::make_shared<ChannelOptions>();
  CLI::App& command = *bench.add_subcommand("channel", "The timing code, over a simulated path");
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", options->seed);
  command.add_option("--seconds", options->seconds, "Simulate chains for this long")
      ->check(CLI::PositiveNumber);
  command.add_option("--blocks", options->blocks, "Or until there are this many untouched blocks");
  command.add_option("--chains", options->chains,
                     "Or this many chains; the figures then follow from the seed");
  command.add_option("--threads", options->threads)->check(CLI::Range(1, 1024));
  command.add_flag("--json", options->json, "Print one JSON object");
  command.add_flag("--rivals", options->rivals, "Also try the other codes, on one steady flow");
  command.add_option("--traffic", options->traffic, "fleet is the mix at the reference rates")
      ->check(CLI::IsMember({"steady", "queries", "mix", "tunnel", "paced", "bulk", "fleet"}));
  command.add_option("--flood", options->flood, "Queries a second on top, which the firewall blocks")
      ->check(CLI::Range(0.0, 1e6));
  add_duration(command, "--flood-every", options->flood_every,
               "The flood is off and on for this long in turn");
  const std::map<std::string, channel::Contender> codes = {{"spells", channel::Contender::kSpells},
                                                           {"digests", channel::Contender::kDigestMarks}};
  command.add_option("--duel", options->duel, "Run this code under the plain driver that compares the two")
      ->transform(CLI::CheckedTransformer(codes));
  command.add_flag("--model-only", options->model_only, "Leave out the hard codes and the real verifier");
  command.add_option("--capture", options->capture, "A capture file, in place of made-up traffic");
  command.add_option("--rate", options->rate, "Packets a second on each chain")->check(CLI::Range(1.0, 1e6));
  command.add_option("--connections", options->connections, "Of steady traffic")->check(CLI::PositiveNumber);
  add_scenario(command, *options);
  cli::on_run(command, [options] { return run(*options); });
}

}  // namespace cw::lab
