#include "lab/forward/command.h"

#include <nlohmann/json.hpp>

#include "lab/commands/flags.h"
#include "lab/forward/trial.h"

namespace cw::lab {
namespace {

constexpr int kRounds = 3;
constexpr int kWrongExit = 1;

struct Options {
  uint64_t seed = 1;
  double seconds = 20;
  size_t batch = TrialSettings().batch;
  double link_mbit = 100;
  std::string only;
  Attach attach = Attach::kInline;
  bool json = false;
};

struct Contender {
  std::string name;
  TrialSettings settings;
  std::vector<TrialResult> results;
};

std::vector<Contender> contenders_for(const Options& options) {
  const bool kernel = options.attach == Attach::kKernel;
  const std::array chains{std::pair{"plain", &make_plain_chain},
                          std::pair{"chainwitness", kernel ? &make_watched_chain : &make_witnessed_chain},
                          std::pair{"trailer", &make_trailer_chain}};
  const auto duration = static_cast<Nanos>(options.seconds * kSecond / (2 * chains.size() * kRounds));
  std::vector<Contender> contenders;
  for (const bool link_bound : {false, true}) {
    for (const auto& [name, make] : chains) {
      contenders.push_back(
          {std::string(link_bound ? "link_" : "") + name,
           {make, options.seed, duration, options.batch, link_bound ? options.link_mbit * 1e6 : 0, kernel}});
    }
  }
  std::erase_if(contenders,
                [&](const Contender& one) { return !options.only.empty() && one.name != options.only; });
  return contenders;
}

void report(const Options& options, std::vector<Contender>& contenders) {
  nlohmann::ordered_json fields;
  fmt::print("{:<18} {:>12} {:>12} {:>12} {:>9} {:>14}\n", "chain", "median pps", "slowest", "fastest",
             "vouched", "side B/packet");
  for (auto& [name, settings, results] : contenders) {
    std::ranges::sort(results, {}, &TrialResult::packets_per_second);
    const TrialResult& median = results[results.size() / 2];
    const double vouched = static_cast<double>(median.vouched) / median.packets;
    fmt::print("{:<18} {:>12.0f} {:>12.0f} {:>12.0f} {:>8.1f}% {:>14.3f}\n", name, median.packets_per_second,
               results.front().packets_per_second, results.back().packets_per_second, 100 * vouched,
               static_cast<double>(median.side_bytes) / median.packets);
    fields[name + "_pps"] = std::llround(median.packets_per_second);
    if (name.ends_with("chainwitness")) fields[name + "_clean_share"] = vouched;
  }
  fields["attach"] = attach_name(options.attach);
  fields["batch"] = options.batch;
  fields["link_mbit"] = options.link_mbit;
  if (options.json) fmt::print("{}\n", fields.dump());
}

// The contenders take turns, so that a busy spell on the machine falls on all of them.
int run(const Options& options) {
  std::vector<Contender> contenders = contenders_for(options);
  for (int round = 0; round < kRounds; ++round) {
    for (auto& [name, settings, results] : contenders) {
      const Result<TrialResult> result = run_trial(settings);
      if (!result) {
        fmt::print(stderr, "error: {}: {}\n", name, result.error().message);
        return kWrongExit;
      }
      results.push_back(*result);
      ++settings.seed;
    }
  }
  report(options, contenders);
  return 0;
}

}  // namespace

void add_bench_forward(CLI::App& bench) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *bench.add_subcommand("forward", "Compare forwarding rates: plain, ChainWitness and GMAC trailers");
  command.option_defaults()->always_capture_default();
  command.add_option("--seed", options->seed, "Makes the packets and keys");
  command.add_option("--seconds", options->seconds, "For all the trials together")
      ->check(CLI::Range(0.5, 3600.0));
  command.add_option("--batch", options->batch, "Packets that reach a hop at once")
      ->check(CLI::Range(1, 1024));
  command.add_option("--link-mbit", options->link_mbit, "The rate of the link-bound trials")
      ->check(CLI::Range(10.0, 10'000.0));
  command.add_option("--only", options->only, "Run one chain, as for a profile")
      ->check(CLI::IsMember(
          {"plain", "chainwitness", "trailer", "link_plain", "link_chainwitness", "link_trailer"}));
  command.add_flag("--json", options->json, "End with one JSON object");
  const auto asked = std::make_shared<std::optional<Attach>>();
  add_attach_flag(command, *asked);
  cli::on_run(command, [options, asked]() -> Result<int> {
    const Result<Attach> attach = choose_attach(*asked);
    if (!attach) return attach.error();
    options->attach = *attach;
    return run(*options);
  });
}

}  // namespace cw::lab
