#include "lab/faults/trial.h"

#include "base/verdict_text.h"
#include "lab/faults/drill.h"
#include "lab/live/cost_meter.h"
#include "lab/live/deed_log.h"
#include "lab/live/verdict_log.h"
#include "os/temp_folder.h"

namespace cw::lab {
namespace {

constexpr Nanos kLeadIn = 2 * kSecond;
constexpr Nanos kLeadOut = 2 * kSecond;
constexpr Nanos kBriefEvery = 100 * kMillisecond;
constexpr Nanos kAskEvery = 400 * kMillisecond;

constexpr const char* kOverflows = R"(chainwitness_tap_lost_total{cause="overflow"})";
constexpr const char* kUnlogged = "chainwitness_tap_unlogged_total";
constexpr uint64_t kLongestTrain = 128;  // Linux counts a train that a socket drops as one.

// After a recovery, so that the fault's last late verdicts are charged to it.
constexpr double kSettleSeconds = 0.5;

using Deck = std::vector<FaultKind>;

Result<std::vector<Deck>> deal(const TrialOptions& options) {
  Deck kinds = options.drill ? Deck() : all_fault_kinds(options.shape.attach);
  for (const std::string& name : options.kinds) {
    if (std::ranges::count(kinds, name, &FaultKind::name) == 0)
      return fail(Code::kInvalid, "no fault is called {}; see --list", name);
  }
  std::map<Lane, Deck> lanes;
  for (FaultKind& kind : kinds) {
    const bool chosen = options.kinds.empty() || std::ranges::count(options.kinds, kind.name) > 0;
    if (chosen && !(options.overlap && kind.lane == Lane::kAll))
      lanes[options.overlap ? kind.lane : Lane::kAll].push_back(std::move(kind));
  }
  std::vector<Deck> decks;
  decks.reserve(lanes.size());
  for (auto& [lane, deck] : lanes) decks.push_back(std::move(deck));
  return decks;
}

class Trial {
 public:
  Trial(const TrialOptions& options, FaultCluster& cluster, const std::filesystem::path& folder)
      : options_(options), cluster_(cluster), folder_(folder), deeds_(folder, cluster.plan()) {}

  Status start_readers();
  Result<TrialResult> run(const std::vector<Deck>& decks);

 private:
  void hear(const std::string& chain, const Heard& heard);
  void hear_probe(const std::string& chain, const Heard& heard);
  void see(uint32_t vni, const Truth& truth);
  void brief_checkers(const std::stop_token& stop);
  void ask_tap(const std::string& tap, const std::stop_token& stop);
  void start_provokers();
  void play(Deck deck, uint64_t seed, Nanos until);
  bool stage(const FaultKind& kind, uint64_t seed, bool alone);

  const TrialOptions& options_;
  FaultCluster& cluster_;
  std::filesystem::path folder_;
  DeedLog deeds_;
  Experiment::Listener log_;
  Timeline timeline_;
  std::unique_ptr<AlertWatch> alerts_;
  std::unique_ptr<SecondReaders> readers_;
  std::map<std::string, BlockOrder> probe_orders_;
  std::mutex mutex_;  // Guards the next two.
  TrialResult result_;
  Tally tally_;
  Excuses counted_;
  std::optional<Follower> probe_follower_;
  Experiment experiment_{std::bind_front(&Trial::hear, this)};
};

void Trial::hear(const std::string& chain, const Heard& heard) {
  if (log_) log_(chain, heard);
  timeline_.hear(chain, heard);
  readers_->hear(chain, heard);
  if (heard.what == Heard::What::kVerdict) cluster_.outages().hear(heard.vni, heard.verdict);
}

void Trial::hear_probe(const std::string& chain, const Heard& heard) {
  hear(chain, heard);
  if (heard.what != Heard::What::kVerdict) return;
  const std::scoped_lock lock(mutex_);
  const auto violation = [&](const std::string& name, const std::string& why) {
    tally_.violation(name, fmt::format("{}: {}", why, format_line(chain, heard.verdict, false)));
  };
  ++tally_.blocks;
  if (const auto placed = probe_orders_[chain].add(heard.verdict); !placed)
    violation("block_order", placed.error().message);
  if (heard.verdict.outcome == Outcome::kTampered) violation("false_tampered", "nothing is done to a probe");
}

void Trial::see(uint32_t vni, const Truth& truth) {
  deeds_.see(vni, truth);
  cluster_.outages().see(vni, truth);
}

Status Trial::start_readers() {
  const Plan& plan = cluster_.plan();
  const auto log = open_verdict_log(options_.verdict_log.empty() ? (folder_ / "verdicts.log").string()
                                                                 : options_.verdict_log);
  if (!log) return log.error();
  log_ = *log;
  SecondReaders::Tenant probes{.name = Probe::kTenant};
  for (const ChainPlan& chain : plan.chains) timeline_.add_chain(chain.name, chain.servers[0], false);
  for (size_t server = 0; server < plan.servers.size(); ++server) {
    const pb::ChainSpec& spec = cluster_.probes()[server]->spec();
    probes.chains[spec.name()] = spec.vni();
    timeline_.add_chain(spec.name(), server, true);
  }

  auto readers = SecondReaders::start(plan, plan.shape.hosts[0], {probes});
  if (!readers) return readers.error();
  readers_ = std::move(*readers);
  auto client = open_gateways(plan, plan.settings.data.tenant_token(Probe::kTenant), 0);
  if (!client) return client.error();
  probe_follower_.emplace(std::move(*client), probes.chains, std::bind_front(&Trial::hear_probe, this));
  if (Status added = experiment_.add_host(plan, cluster_.network(), options_.filter); !added) return added;
  if (options_.alerts) {
    auto alerts = AlertWatch::start(cluster_.settings());
    if (!alerts) return alerts.error();
    alerts_ = std::move(*alerts);
  }
  return experiment_.wait_current(lab_now() + Scene::kPatience);
}

void Trial::brief_checkers(const std::stop_token& stop) {
  for (; !stop.stop_requested(); sleep_until(lab_now() + kBriefEvery)) experiment_.follow_keys();
}

// The lab sees for itself which of a chain's packets a tap shed or failed to send.
void Trial::ask_tap(const std::string& tap, const std::stop_token& stop) {
  const node::NodeSettings& node = *cluster_.settings().find(tap);
  uint64_t known = 0;
  for (Nanos last = lab_now(); !stop.stop_requested(); sleep_until(lab_now() + kAskEvery)) {
    const Nanos asked = lab_now();
    const std::map<std::string, double> metrics = read_metrics(node);
    if (!metrics.contains(kOverflows)) continue;
    const auto count = [&](const char* name) { return static_cast<uint64_t>(metrics.at(name)); };

    const uint64_t missed = kLongestTrain * count(kOverflows) + count(kUnlogged);
    const uint64_t more = missed < known ? missed : missed - known;  // It may have restarted.
    if (more > 0) {
      counted_.add(last - kExcuseReach, lab_now() + kExcuseReach, more);
      deeds_.note(asked, fmt::format("{} has missed up to {} more packets", tap, more));
    }
    known = missed;
    last = asked;
  }
}

// They would set off alerts.
void Trial::start_provokers() {
  if (options_.alerts) return;
  for (const auto& provoker : cluster_.provokers()) provoker->start();
  if (!cluster_.provokers().front()->spoils_checksums())
    fmt::print(
        stderr,
        "note: no wrong checksums are sent, since that needs root or `unshare --map-root-user --net`\n");
}

// Returns whether the cluster recovered.
bool Trial::stage(const FaultKind& kind, uint64_t seed, bool alone) {
  Scene scene(cluster_, *readers_, timeline_, seed);
  const Nanos start = lab_now();
  kind.stage(scene);
  const Nanos ended = lab_now();
  if (alone || kind.lane == Lane::kLedgers) wait_until_ledgers_whole(scene);
  if (alone) scene.wait_until("recovery", [&] { return timeline_.recovered_since(ended); });
  scene.wait(kSettleSeconds, alone ? kSettleSeconds : 4 * kSettleSeconds);
  const Impact impact = timeline_.impact(start, scene.marked.value_or(ended), lab_now(), scene.touched);
  const std::set<std::string> firing = alerts_ ? alerts_->fired_since(start) : std::set<std::string>();

  deeds_.note(start, fmt::format("{}: {}", kind.name, fmt::join(scene.notes, "; ")));
  const std::scoped_lock lock(mutex_);
  fmt::print(stderr, "{}{}: {}\n", kind.name,
             alone ? fmt::format(", {} ms", impact.recovery / kMillisecond) : "",
             fmt::join(scene.notes, "; "));
  for (const std::string& what : scene.stuck) tally_.violation("no_recovery", kind.name + ": " + what);
  for (const std::string& alert : firing) result_.alerts[alert].insert(kind.name);
  result_.faults.push_back({kind.name, impact});
  return scene.stuck.empty();
}

// Draws each kind once, in a random order, before any comes again.
void Trial::play(Deck deck, uint64_t seed, Nanos until) {
  Random random(seed);
  for (size_t next = 0; lab_now() < until; next = (next + 1) % deck.size()) {
    std::swap(deck[next], deck[next + random.below(deck.size() - next)]);
    if (!stage(deck[next], random.bits(), !options_.overlap)) return;
  }
}

Result<TrialResult> Trial::run(const std::vector<Deck>& decks) {
  const Schedule schedule{
      .start = lab_now(), .length = options_.length, .lead_in = kLeadIn, .lead_out = kLeadOut};
  experiment_.doubt_lapses(counted_);
  experiment_.tell_truth(std::bind_front(&Trial::see, this));
  if (Status started = experiment_.start(schedule); !started) return started.error();
  const std::jthread briefer(std::bind_front(&Trial::brief_checkers, this));
  std::vector<std::jthread> askers;
  for (const node::Role role : {node::Role::kTagger, node::Role::kWitness, node::Role::kExit}) {
    for (const std::string& tap : cluster_.all(role))
      askers.emplace_back(std::bind_front(&Trial::ask_tap, this, tap));
  }
  start_provokers();
  for (const auto& probe : cluster_.probes())
    probe->start(std::bind_front(&Timeline::delivered, &timeline_, probe->spec().name()));
  sleep_until(schedule.measured().from);

  if (options_.drill) {
    for (const FaultKind& kind : drill_faults(*alerts_)) stage(kind, options_.workload.seed, true);
  }
  std::vector<std::jthread> lanes;
  for (const Deck& deck : decks) {
    const uint64_t seed = scramble(options_.workload.seed, lanes.size());
    lanes.emplace_back([&, seed] { play(deck, seed, schedule.measured().to); });
  }
  lanes.clear();

  Scene last(cluster_, *readers_, timeline_, 0);
  last.wait_until("the end", [&, ended = lab_now()] { return timeline_.recovered_since(ended); });
  result_.summary = experiment_.finish(lab_now() - schedule.stop() + 20 * kSecond);
  for (const auto& probe : cluster_.probes()) probe->stop();
  for (const auto& provoker : cluster_.provokers()) provoker->stop();
  probe_follower_.reset();

  // The last re-read is of what the disks hold.
  const Scene::Nodes holders = without(cluster_.all(), cluster_.all(node::Role::kVerifier));
  last.kill(cluster_.all());
  last.restart(holders);
  const Tally second = readers_->finish(lab_now() + Scene::kPatience);
  for (const std::string& what : last.stuck) tally_.violation("no_recovery", what);
  result_.summary.add({.local = tally_});
  result_.summary.add({.local = second});
  result_.summary.add({.local = cluster_.outages().tally()});
  return result_;
}

}  // namespace

Result<TrialResult> run_trial(const TrialOptions& options) {
  const auto decks = deal(options);
  if (!decks) return decks.error();
  io::TempFolder temporary;
  const std::filesystem::path folder =
      options.data_dir.empty() ? temporary.path().string() : options.data_dir;
  if (std::error_code error; exists(folder, error) && !is_empty(folder, error))
    return fail(Code::kInvalid, "{} is not empty; a run needs a new data folder", folder.string());
  auto plan = make_plan(options.shape, options.workload, folder);
  if (!plan) return plan.error();
  if (options.drill) script_drill(*plan);
  const auto cluster = FaultCluster::start(std::move(*plan));
  if (!cluster) return cluster.error();
  Trial trial(options, **cluster, folder);
  if (Status started = trial.start_readers(); !started) return started.error();
  Result<TrialResult> result = trial.run(*decks);
  if (result && !result->summary.right() && options.keep_if_wrong) {
    if (options.data_dir.empty()) temporary.keep();
    fmt::print(stderr, "The run's record is in {}\n", folder.string());
  }
  return result;
}

}  // namespace cw::lab
