#include "lab/crowd/bench_crowd.h"

#include <sys/prctl.h>

#include <csignal>
#include <ranges>

#include "cli/commands.h"
#include "lab/commands/flags.h"
#include "lab/crowd/faults.h"
#include "lab/crowd/orchestrator.h"
#include "lab/crowd/part.h"
#include "lab/crowd/readers.h"
#include "lab/crowd/scoreboard.h"
#include "lab/live/station_runner.h"
#include "lab/live/summary.h"
#include "os/temp_folder.h"
#include "setup/setup.h"

namespace cw::crowd {
namespace {

using lab::lab_now;
using Figures = nlohmann::ordered_json;

constexpr Nanos kPatience = 120 * kSecond;
constexpr int kServersForAPortChange = 30;  // A second.
constexpr Nanos kLookEvery = 100 * kMillisecond;
constexpr Nanos kTimeToShow =
    2500 * kMillisecond;  // By then a chain that a fault has stopped reads as behind.

struct Options {
  Shape shape;
  Nanos length = 20 * kSecond;
  int followed = 2000;
  size_t applies = 1;
  std::optional<int> port_changes;  // A second.
  std::vector<std::string> faults;
  std::string data_dir;
  std::optional<size_t> part;
  bool json = false;
};

Status wait_for(std::string_view what, const std::function<bool()>& done, Nanos pause = kLookEvery) {
  for (const Nanos limit = lab_now() + kPatience; !done(); lab::sleep_until(lab_now() + pause)) {
    if (lab_now() > limit) return fail(Code::kUnavailable, "gave up waiting for {}", what);
  }
  return {};
}

Nanos ms_since(Nanos start) { return (lab_now() - start) / kMillisecond; }

class Run {
 public:
  Run(const Options& options, const node::DataFolder& data, Figures& figures)
      : options_(options),
        shape_(options.shape),
        figures_(figures),
        scores_(data, shape_.chains),
        cluster_(shape_, data) {}

  // Gives whether every answer was right.
  Result<bool> run() {
    Status done = start();
    if (!done) return done.error();
    measure_steady_state();
    figures_["recovery_max_ms"] = 0;
    for (const Fault& fault : all_faults()) {
      if (done && std::ranges::count(options_.faults, fault.name) > 0) done = cause(fault);
    }
    const bool right = add_totals();
    return done ? Result<bool>(right) : done.error();
  }

 private:
  Status start() {
    Nanos began = lab_now();
    if (Status started = cluster_.start(); !started) return started;
    // A large fleet's status would itself load the controller.
    (void)wait_for("the verifiers",
                   [&] { return std::cmp_greater_equal(scores_.joined().load(), shape_.servers); });
    if (Status whole = wait_until_whole(); !whole) return whole;
    figures_["groups"] = status_.groups_size() - 1;
    note(figures_["join_ms"] = ms_since(began), "ms to join");

    began = lab_now();
    const auto is_added = [this](ChainId id) { return scores_.row(id).reached_a_tap.load(); };
    if (Status added = cluster_.add_chains(options_.applies, is_added); !added) return added;
    note(ms_since(began), "ms to save the chains");
    if (!wait_for("claims", [&] { return all_claimed_since(began); })) {
      const auto row = std::ranges::find_if(rows(), [](const auto& each) { return each.claimed_at == 0; });
      return fail(Code::kUnavailable, "chain {} was never claimed", row - rows().begin() + 1);
    }
    note(figures_["add_chains_ms"] = ms_since(began), "ms to add the chains");

    std::vector<std::unique_ptr<http::Client>> clients;
    for (size_t gateway = 0; gateway < kZones; ++gateway) {
      auto client = cluster_.connect(gateway);
      if (!client) return client.error();
      clients.push_back(std::move(*client));
    }
    readers_ = std::make_unique<Readers>(shape_, options_.followed, std::move(clients));
    auto orchestrator = Orchestrator::start(
        shape_, cluster_, scores_, options_.port_changes.value_or(shape_.servers / kServersForAPortChange));
    if (!orchestrator) return orchestrator.error();
    orchestrator_ = std::move(*orchestrator);
    return wait_until_current();
  }

  void measure_steady_state() {
    const Nanos from = lab_now() + kTimeToShow;
    readers_->measure(from, from + options_.length);
    orchestrator_->measure(from, from + options_.length);
    lab::sleep_until(from);
    const uint64_t saved = total(&Scoreboard::Row::acknowledged);
    const double cpu = cluster_.real_cpu_seconds();
    lab::sleep_until(from + options_.length);
    figures_["ledger_and_gateway_cores"] = (cluster_.real_cpu_seconds() - cpu) * kSecond / options_.length;
    note(figures_["verdicts_per_s"] =
             (total(&Scoreboard::Row::acknowledged) - saved) * kSecond / options_.length,
         "verdicts a second");
    lab::sleep_until(lab_now() + kTimeToShow);
  }

  Status cause(const Fault& fault) {
    if (Status whole = wait_until_whole(); !whole) return whole;
    const Victims victims = fault.victims(shape_, status_);
    const bool restarts = fault.how == Fault::How::kRestart;
    const uint64_t needless = total(&Scoreboard::Row::needless_moves);
    for (const size_t part : victims.parts) scores_.failed(part) = !restarts;
    fault.how == Fault::How::kSilence ? cluster_.pause(victims) : cluster_.kill(victims);
    const Nanos claims_from = restarts && !victims.parts.empty() ? lab_now() : 0;
    if (restarts) cluster_.restart(victims);

    Figures figures;
    Status done = time_recovery(claims_from, figures);
    if (!restarts) {
      cluster_.kill(victims);
      cluster_.restart(victims);
    }
    if (done) done = wait_until_whole();
    if (done) done = wait_until_current();
    for (const size_t part : victims.parts) scores_.failed(part) = false;
    figures["needless_moves"] = total(&Scoreboard::Row::needless_moves) - needless;
    note(figures_["faults"][fault.name] = figures, fault.name);
    return done;
  }

  // A chain whose home has failed would have lost its taps, so it need only be claimed by another verifier.
  Status time_recovery(Nanos claims_from, Figures& figures) {
    const Nanos began = lab_now();
    const std::vector<Part> parts = shape_.parts();
    std::vector<ChainId> awaited = readers_->chains();
    std::erase_if(awaited, [&](ChainId id) {
      const auto home = std::ranges::upper_bound(parts, shape_.home_of(id), {}, &Part::end_server);
      return scores_.failed(home - parts.begin()).load();
    });
    const auto is_current = std::bind_front(&Readers::is_current, readers_.get());
    Nanos current_ms = 0;
    Nanos claimed_ms = 0;
    Status recovered = wait_for("recovery", [&] {
      const bool claimed = all_claimed_since(claims_from);
      if (!claimed) claimed_ms = ms_since(began - kLookEvery);
      if (!std::ranges::all_of(awaited, is_current)) current_ms = ms_since(began - kLookEvery);
      if (lab_now() > began + kTimeToShow) std::erase_if(awaited, is_current);
      return claimed && awaited.empty();
    });
    figures = {{"current_ms", current_ms}, {"claimed_ms", claimed_ms}};
    figures_["recovery_max_ms"] =
        std::max({figures_["recovery_max_ms"].get<Nanos>(), current_ms, claimed_ms});
    if (recovered) return {};
    return fail(Code::kUnavailable, "{}; these chains are behind: [{}]", recovered.error().message,
                fmt::join(awaited | std::views::take(20), ", "));
  }

  bool add_totals() {
    std::map<ChainId, uint64_t> owed;
    for (const ChainId id : readers_->chains()) owed[id] = scores_.row(id).acknowledged;
    uint64_t unread = 0;
    (void)wait_for("the last verdicts", [&] {  // Those that never come are lost.
      unread = 0;
      for (const auto& [id, count] : owed) unread += count - std::min(count, readers_->verdicts_read(id));
      return unread == 0;
    });
    const Readers::Tally tally = readers_->tally();
    const uint64_t lost = unread + total(&Scoreboard::Row::lost);
    figures_["verdicts_timed"] = tally.delays.count();
    figures_["verdicts_within_2s"] =
        static_cast<double>(tally.timely) / static_cast<double>(tally.delays.count());
    figures_["verdict_delay_p99_ms"] = tally.delays.quantile(0.99) / kMillisecond;
    figures_["needless_moves"] = total(&Scoreboard::Row::needless_moves);
    figures_["verdicts_lost"] = lost;
    figures_["wrong_verdicts"] = tally.wrong;
    const Orchestrator::Tally ports = orchestrator_->tally();
    figures_["port_changes_per_s"] = static_cast<double>(ports.delays.count()) * kSecond / options_.length;
    figures_["port_change_p99_ms"] = ports.delays.quantile(0.99) / kMillisecond;
    figures_["wrong_port_changes"] = ports.wrong;
    if (tally.wrong > 0) figures_["examples"].push_back(tally.example);
    if (ports.wrong > 0) figures_["examples"].push_back(ports.example);
    return lost == 0 && tally.wrong == 0 && ports.wrong == 0;
  }

  // Until every node has been heard from since this call, and every group has all its replicas.
  Status wait_until_whole() {
    const Nanos began = lab_now();
    const auto is_up = [&](const pb::NodeStatus& node) {
      return node.up() &&
             (!node.record().spec().packet_address().empty() || node.silent_ms() <= ms_since(began));
    };
    const auto is_whole = [](const pb::GroupStatus& group) {
      return !group.leader().empty() && group.healthy() >= group.wanted();
    };
    const auto all_are = [&] {
      auto status = cluster_.status();
      if (!status) return false;
      status_ = std::move(*status);
      return std::ranges::all_of(status_.nodes(), is_up) && std::ranges::all_of(status_.groups(), is_whole);
    };
    return wait_for("every node and replica", all_are, kSecond / 2 + shape_.servers * kMillisecond / 4);
  }

  Status wait_until_current() {
    std::vector<ChainId> awaited = readers_->chains();
    return wait_for("the readers to be current", [&] {
      std::erase_if(awaited, std::bind_front(&Readers::is_current, readers_.get()));
      return awaited.empty();
    });
  }

  bool all_claimed_since(Nanos time) const {
    return std::ranges::all_of(rows(), [&](const Scoreboard::Row& row) {
      return row.claimed_at > time && !scores_.failed(row.part);
    });
  }

  uint64_t total(std::atomic<uint64_t> Scoreboard::Row::* field) const {
    uint64_t sum = 0;
    for (const Scoreboard::Row& row : rows()) sum += row.*field;
    return sum;
  }

  std::span<const Scoreboard::Row> rows() const {
    return {&scores_.row(1), static_cast<size_t>(shape_.chains)};
  }

  static void note(const Figures& figure, std::string_view what) {
    fmt::print(stderr, "{}: {}\n", what, figure.dump());
  }

  const Options& options_;
  const Shape& shape_;
  Figures& figures_;
  Scoreboard scores_;
  Cluster cluster_;
  pb::ClusterStatus status_;  // When it was last asked for.
  std::unique_ptr<Readers> readers_;
  std::unique_ptr<Orchestrator> orchestrator_;
};

Result<int> bench_crowd(const Options& options) {
  if (options.part) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const Status played = play_part(options.shape, {options.data_dir}, *options.part);
    return played ? Result<int>(0) : played.error();
  }
  const io::TempFolder temporary;
  const node::DataFolder data{options.data_dir.empty() ? temporary.path().string() : options.data_dir};
  if (exists(data.root) && !is_empty(data.root))
    return fail(Code::kInvalid, "{} is not empty; a run needs a new data folder", options.data_dir);
  if (Status made = node::set_up(options.shape.settings(data)); !made) return made.error();
  Figures figures{{"servers", options.shape.servers},
                  {"chains", options.shape.chains},
                  {"ledgers", options.shape.ledgers()}};
  const Result<bool> right = Run(options, data, figures).run();
  lab::print_figures(figures, options.json);
  return right ? Result<int>(*right ? 0 : 1) : right.error();
}

}  // namespace

void add_bench_crowd(CLI::App& bench) {
  const auto options = std::make_shared<Options>();
  for (const Fault& fault : all_faults()) options->faults.push_back(fault.name);
  std::vector<std::string> choices = options->faults;
  choices.emplace_back("none");
  CLI::App& command = *bench.add_subcommand(
      "crowd", "Real ledgers, gateways and agents, with made-up verdicts, under faults");
  command.option_defaults()->always_capture_default();
  command.add_option("--servers", options->shape.servers, "Each has a verifier and three taps")
      ->check(CLI::Range(10, 60'000));
  command.add_option("--chains", options->shape.chains)->check(CLI::Range(10, 400'000));
  command.add_option("--seed", options->shape.seed);
  lab::add_seconds(command, options->length);
  command.add_option("--followed", options->followed, "The chains that are read, drawn at random")
      ->check(CLI::Range(10, 50'000));
  command.add_option("--port-changes", options->port_changes, "A second; by default one for each 30 servers")
      ->check(CLI::Range(0, 2000));
  command.add_option("--applies", options->applies, "How many batches of 500 chains are added at once")
      ->check(CLI::Range(1, 16));
  command.add_option("--faults", options->faults)->delimiter(',')->check(CLI::IsMember(choices));
  command.add_flag("--agents-only", options->shape.agents_only, "Chains are claimed, but have no verdicts");
  command.add_option("--data-dir", options->data_dir, "Keep the cluster's data and logs in this new folder");
  command.add_flag("--json", options->json, "Print one JSON object");
  command.add_option("--part", options->part)->group("");  // Only a run starts these.
  cli::on_run(command, [options] { return bench_crowd(*options); });
}

}  // namespace cw::crowd
