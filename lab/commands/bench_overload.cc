#include "lab/commands/flags.h"
#include "lab/commands/live_commands.h"
#include "lab/commands/local_run.h"
#include "lab/live/recovery.h"
#include "lab/live/slow_core.h"
#include "lab/live/verdict_log.h"

namespace cw::lab {
namespace {

constexpr size_t kNeighbourTenants = 4;
constexpr size_t kNeighbourChains = 8;
constexpr Nanos kTrial = 9 * kSecond;
constexpr Nanos kAftermath = 6 * kSecond;
constexpr double kMostShare = 0.95;

double servers_cpu_seconds(const Costs& costs) {
  double seconds = 0;
  for (const auto& [role, used] : costs.cpu_seconds) {
    if (role != "ledger" && role != "gateway" && !role.ends_with("_programs")) seconds += used;
  }
  return seconds;
}

// The server's CPU for a packet, in the trial's third cheapest second. The mean would count what is spent
// only once, such as the seconds of growing the rings, and so give the server more than the rate needs.
double cpu_seconds_a_packet(const Summary& trial) {
  const std::vector<uint64_t> offered = trial.all().offered_by_second;
  const auto& used = trial.costs.cpu_by_second;
  std::vector<double> costs;
  for (size_t second = 0; second < std::min(offered.size(), used.at("taps").size()); ++second) {
    costs.push_back((used.at("taps")[second] + used.at("verifier")[second]) /
                    std::max<double>(offered[second], 1));
  }
  std::ranges::sort(costs);
  return costs.empty() ? 0 : costs[std::min<size_t>(2, costs.size() - 1)];
}

struct BenchOverload {
  Shape shape{.ledgers = 3, .replicas = 3};
  Workload workload{
      .chains = 16, .rate = 200'000, .tamper = {.packets = 1e-5, .strays = 0.2}, .trains_from = 0};
  Nanos length = 20 * kSecond;
  double overload = 2;
  double given_share = 0;
  LocalRun local;

  // One server. The neighbours have reference chains, and one tenant's chains share the rest by Zipf's law.
  Result<std::unique_ptr<Testbed>> start(double rate, const std::filesystem::path& data_dir,
                                         const SlowCore& core) const {
    Workload load = workload;
    double weights = 0;
    for (size_t rank = 1; rank <= load.chains; ++rank) weights += load.rates.emplace_back(1.0 / rank);
    for (double& each : load.rates) each *= (rate - kNeighbourChains * kReferenceChainRate) / weights;
    load.tenants.assign(load.chains, "flooder");
    for (size_t chain = 0; chain < kNeighbourChains; ++chain) {
      load.rates.push_back(kReferenceChainRate);
      load.tenants.push_back(fmt::format("neighbour-{}", chain % kNeighbourTenants + 1));
    }
    auto testbed = Testbed::start_local(shape, load, data_dir);
    if (!testbed) return testbed;
    for (const node::NodeSettings& node : (*testbed)->nodes()) {
      if (node.server == (*testbed)->plan().servers.front().name)
        core.confine((*testbed)->supervisor(node.name).pid(node.name));
    }
    return testbed;
  }

  // The share of a core that the server's processes use to watch the rate that is to be their limit.
  Result<double> try_limit(const SlowCore& core) const {
    const auto testbed = start(workload.rate / overload, {}, core);
    const Result<Summary> trial =
        testbed ? (*testbed)->run({.length = kTrial, .lead_in = 4 * kSecond, .lead_out = 0})
                : testbed.error();
    if (!trial) return trial.error();
    const double share = cpu_seconds_a_packet(*trial) * workload.rate / overload;
    if (share > kMostShare)
      return fail(Code::kLimit, "one core cannot watch {} packets a second; lower --rate",
                  workload.rate / overload);
    return share;
  }

  Result<int> run() {
    if (Status chosen = choose_attach(Attach::kKernel, shape); !chosen) return chosen.error();
    if (workload.rate / overload <= kNeighbourChains * kReferenceChainRate)
      return fail(Code::kInvalid, "--rate leaves nothing for the flood beside the neighbours");
    Result<std::unique_ptr<SlowCore>> core = SlowCore::take();
    const Result<double> share = !core ? core.error() : given_share > 0 ? given_share : try_limit(**core);
    if (!share) return share.error();
    fmt::print(stderr, "{} packets a second on {:.3f} of a core, which watched {}\n", workload.rate, *share,
               workload.rate / overload);

    const auto testbed = start(workload.rate, local.data_dir, **core);
    if (!testbed) return testbed.error();
    const auto log = open_verdict_log(local.verdict_log);
    if (!log) return log.error();
    if (Status slowed = (*core)->slow_to(*share); !slowed) return slowed.error();
    Schedule schedule{.length = length, .lead_in = 4 * kSecond, .lead_out = kAftermath};
    for (ChainPlan& chain : std::span((*testbed)->plan().chains).first(workload.chains))
      chain.route.flood = {schedule.lead_in, schedule.lead_in + length};
    Recovery recovery;
    std::optional<DeedLog> deeds;
    if (!local.data_dir.empty()) deeds.emplace(local.data_dir, (*testbed)->plan());
    const auto listener = [&](const std::string& chain, const Heard& heard) {
      recovery.hear(chain, heard);
      if (*log) (*log)(chain, heard);
    };
    const Result<Summary> summary = (*testbed)->run(schedule, listener, deeds ? &*deeds : nullptr);
    if (!summary) return summary.error();

    const Tally all = summary->all();
    nlohmann::ordered_json figures{
        {"seed", workload.seed},
        {"core_share", *share},
        {"core_share_used", servers_cpu_seconds(summary->costs) / summary->host_seconds},
        {"neighbour_coverage",
         static_cast<double>(summary->local.timely) / std::max<double>(summary->local.offered, 1)},
        {"neighbour_packets_by_outcome", summary->local.outcomes},
        {"packets_lost", all.lost_by_taps},
        {"recovery_max_ms", recovery.since((*testbed)->last_schedule().measured().to) / kMillisecond}};
    figures.update(figures_of(*summary));
    figures["cpu_by_second"] = summary->costs.cpu_by_second;
    figures["timely_by_second"] = all.timely_by_second;
    figures["neighbour_timely_by_second"] = summary->local.timely_by_second;
    figures["neighbour_offered_by_second"] = summary->local.offered_by_second;
    print_figures(figures, local.json);
    return summary->right() ? 0 : 1;
  }
};

}  // namespace

void add_bench_overload(CLI::App& bench) {
  auto options = std::make_shared<BenchOverload>();
  CLI::App& command = *bench.add_subcommand("overload", "One tenant sends more than its server can watch");
  add_seconds(command, options->length);
  options->local.add_to(command);
  command.add_option("--rate", options->workload.rate, "Packets a second in the flood, in all")
      ->capture_default_str()
      ->check(CLI::Range(1.0, 1e8));
  command.add_option("--chains", options->workload.chains, "Of the tenant that floods")
      ->capture_default_str()
      ->check(CLI::Range(1, 1000));
  command
      .add_option("--overload", options->overload,
                  "That rate over what the server's share of a core can watch")
      ->capture_default_str()
      ->check(CLI::Range(0.1, 100.0));
  command.add_option("--share", options->given_share, "The server's share of a core, in place of a trial")
      ->check(CLI::Range(0.01, kMostShare));
  add_path_flags(command, options->workload);
  cli::on_run(command, [options] { return options->run(); });
}

}  // namespace cw::lab
