#include "lab/cluster_sim/simulation.h"

#include "base/text.h"
#include "lab/cluster_sim/nemesis.h"
#include "lab/cluster_sim/reader.h"
#include "lab/cluster_sim/rollout.h"
#include "lab/cluster_sim/write_watch.h"
#include "verify/limits.h"

namespace cw::cluster_sim {
namespace {

// Longer than the slowest timeout, which is a tap's wait for news, with a late message on top.
constexpr Nanos kRecoveryLimit = 15 * kSecond;

// After the faults, traffic goes on for this long. The last of it must meet no trouble.
constexpr Nanos kAftermath = 12 * kSecond;
constexpr Nanos kCalm = 2 * kSecond;

// By then the last packet has its verdict, even if it was dropped.
constexpr Nanos kWindDown = verify::kStallLimit + 2 * kSecond;

constexpr Nanos kCalmRollout = 80 * kSecond;

class Simulation {
 public:
  Simulation(uint64_t seed, const Options& options)
      : options_(options),
        cluster_(seed, options),
        world_(cluster_.world()),
        writes_(world_.network(), report_),
        nemesis_(cluster_, report_),
        rollout_(cluster_, report_, seed) {
    std::vector<Record*> all;
    for (const Cluster::Chain& chain : cluster_.chains())
      all.push_back(&records_.emplace_back(chain, report_));
    all_ = all;
    writes_.on_undated_claim = [this](ChainId chain) { records_.at(chain - 1).note_undated_claim(); };
    readers_.emplace_back(cluster_, report_, Reader::Way::kStream, all);
    readers_.emplace_back(cluster_, report_, Reader::Way::kStream, std::vector{world_.dice().pick(all)});
    readers_.emplace_back(cluster_, report_, Reader::Way::kPages, std::vector{world_.dice().pick(all)});
  }

  Report run() && {
    report_.story = cluster_.describe();
    if (await_current("at the start")) suffer();
    if (options_.list_verdicts) std::ranges::for_each(records_, &Record::list);
    report_.counts["events"] = world_.events_run();
    report_.counts["simulated_seconds"] = world_.now() / kSecond;
    return std::move(report_);
  }

 private:
  void suffer() {
    for (const Cluster::Node* ledger : cluster_.nodes_in(pb::NodeSpec::LEDGER))
      ledger->process->disk().set_lying(options_.lying_disks);
    const Nanos storm =
        options_.kills_only_leaders ? kCalmRollout : cluster_.fault_dice().between(4 * kSecond, 20 * kSecond);
    cluster_.send_traffic(storm + kAftermath);
    if (options_.upgrades) rollout_.begin(storm * 3 / 4);
    nemesis_.rage(storm);

    const Nanos end = world_.now();
    const Nanos until_calm = nemesis_.may_open_gaps() ? kAftermath - kCalm : -storm;
    for (const Record& record : records_) calms_.push_back({record.now() + until_calm, false});
    world_.after(kAftermath - kCalm - verify::kStallLimit, [this] { evictions_ = cluster_.evictions(); });
    if (!await_current("after the faults")) return;
    report_.recovery = world_.now() - end;
    world_.run_for(end + kAftermath + kWindDown - world_.now());
    for (Record::Calm& calm : calms_) calm.logs_overran = cluster_.evictions() > evictions_;
    if (!await_current("at the end")) return;

    if (options_.upgrades) rollout_.check();
    read_all_again();
    writes_.check();
    for (size_t chain = 0; chain < records_.size(); ++chain) records_[chain].check(calms_[chain]);
  }

  // All that was ever shown must be there after one more power cut.
  void read_all_again() {
    nemesis_.cut_ledgers_power();
    const Reader& last = readers_.emplace_back(cluster_, report_, Reader::Way::kStream, all_);
    if (await_current("after the last power cut") && !last.has_seen_all())
      report_.violate("shown verdicts were lost");
  }

  bool await_current(const char* when) {
    const Nanos start = world_.now();
    while (world_.now() - start < kRecoveryLimit) {
      world_.run_for(50 * kMillisecond);
      if (std::ranges::all_of(readers_, &Reader::current)) return true;
    }
    report_.violate("readers were still behind {} {}", format_duration(kRecoveryLimit), when);
    std::ranges::move(cluster_.describe_replicas(), std::back_inserter(report_.story));
    return false;
  }

  Options options_;
  Report report_;
  std::deque<Record> records_;
  std::deque<Reader> readers_;  // Before the cluster, whose gateways hold their connections.
  std::vector<Record*> all_;
  std::vector<Record::Calm> calms_;
  uint64_t evictions_ = 0;  // Before any packet that must meet no trouble can have been awaited.
  Cluster cluster_;
  sim::World& world_;
  WriteWatch writes_;
  Nemesis nemesis_;
  Rollout rollout_;
};

}  // namespace

Report simulate(uint64_t seed, const Options& options) { return Simulation(seed, options).run(); }

}  // namespace cw::cluster_sim
