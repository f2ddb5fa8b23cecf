#include "node/roles/ledger_node.h"

#include <algorithm>

#include "access/control_calls.h"
#include "access/verdict_writes.h"
#include "base/verdict_text.h"
#include "control/protocol.h"
#include "store/rocks_store.h"

namespace cw::node {
namespace {

constexpr Nanos kExerciseEvery = 5 * kSecond;

raft::MachineFactory verdict_machines(Runtime& runtime) {
  return [&runtime](raft::GroupId, const raft::View& state) {
    return std::make_unique<ledger::Machine>(
        state, ledger::Layout(), [&runtime] { return runtime.now(); }, runtime.editions());
  };
}
constexpr int kMostEndsAtOnce = 500;  // Of chains, in a report or a tick.

void describe(const control::Directory& directory, const raft::StateMachine& state,
              pb::ReplicaReport& report) {
  const auto& machine = dynamic_cast<const ledger::Machine&>(state);
  if (!machine.chains().empty()) report.set_last_chain(machine.chains().rbegin()->first);
  report.set_orders(machine.meta().orders());
  for (const auto& [id, chain] : machine.chains()) {
    if (chain.head().erased() && directory.find_chain(id) != nullptr &&
        report.erased_size() < kMostEndsAtOnce)
      report.add_erased(id);
  }
}

void report_replica(const raft::ReplicaStatus& replica, io::Metrics& metrics) {
  const io::Metrics::Labels group{{"group", std::to_string(replica.group)}};
  metrics.gauge("chainwitness_replica_leading", "1 if this replica leads its group.", replica.leading, group);
  metrics.gauge("chainwitness_replica_recovering", "1 until a restarted replica may vote again.",
                replica.recovering, group);
  metrics.gauge("chainwitness_replica_term", "The replica's Raft term.", replica.term, group);
  metrics.gauge("chainwitness_replica_applied", "The last entry that it has applied.", replica.applied,
                group);
  if (!replica.leading) return;
  const auto healthy = std::ranges::count_if(
      replica.members, [](const raft::MemberStatus& member) { return member.voter && member.healthy(); });
  metrics.gauge("chainwitness_group_voters", "From a leader: its group's voters.", replica.voters.size(),
                group);
  metrics.gauge("chainwitness_group_healthy_voters", "From a leader: the voters that answer and count.",
                healthy, group);
}

}  // namespace

LedgerNode::LedgerNode(GatedRuntime& runtime, raft::Store& store, Membership membership,
                       std::function<void(const Error&)> stopped, const raft::Limits& limits)
    : runtime_(runtime),
      role_(runtime, store,
            {.self = std::move(membership.self),
             .ledgers = std::move(membership.control),
             .make_machine = verdict_machines(runtime),
             .stopped = std::move(stopped),
             .cache = std::move(membership.cache),
             .save = std::move(membership.save),
             .limits = limits,
             .identity = runtime.identity(),
             .on_trust = reviewing_peers(runtime),
             .on_update = [this] { runtime_.after(0, [this] { pass_on_orders(); }); },
             .describe = [this](const auto& state,
                                auto& report) { describe(agent().directory(), state, report); },
             .room = [this] { return disk_.room(); }}),
      service_(runtime, role_.host(), std::bind_front(&LedgerNode::give_orders, this),
               [this](ChainId chain) {
                 const pb::ChainRecord* record = agent().directory().find_chain(chain);
                 return record == nullptr ? std::string() : record->chain().tenant();
               }),
      gate_(runtime, agent().directory()) {
  inspect_control_calls(gate_, host(), role_.certificate_clock());
  inspect_verdict_writes(gate_, runtime, host(), agent().directory(), role_.silence_watch());
  service_.has_room = [this](raft::GroupId group) {
    return has_room_for_verdicts(agent().directory(), group);
  };
  // All its groups ask in one turn, and share a pass over the cluster's chains.
  service_.chains_given = [this, listed_at = uint64_t{0},
                           given =
                               std::map<raft::GroupId, std::vector<ChainId>>()](raft::GroupId group) mutable {
    const control::Directory& directory = agent().directory();
    if (std::exchange(listed_at, directory.revision()) != directory.revision()) {
      given.clear();
      for (const auto& [id, record] : directory.chains()) {
        if (!record.retired()) given[record.group()].push_back(id);
      }
    }
    return given[group];
  };
  keep_exercising_disks();
}

void LedgerNode::watch_disk(const std::filesystem::path& folder, const raft::Store& store) {
  std::error_code error;
  if (const auto space = std::filesystem::space(folder, error); !error)
    disk_.note(space, io::bytes_of(store), runtime_.now());
  runtime_.after(kSecond, [this, folder, &store] { watch_disk(folder, store); });
}

// The verdict groups' ticks do the same for them.
void LedgerNode::keep_exercising_disks() {
  host().exercise_disks(control::kControlGroup);
  runtime_.after(kExerciseEvery, [this] { keep_exercising_disks(); });
}

void LedgerNode::give_orders(const ledger::Machine& machine, pb::LedgerCommand::Tick& tick) const {
  const control::Directory& directory = agent().directory();
  const auto withdrawn = directory.withdrawn_since(machine.withdrawals().last());
  tick.mutable_withdrawn()->insert(withdrawn.begin(), withdrawn.end());
  tick.set_orders(directory.whole_revision());

  // A stale setting could expire what the operator has since chosen to keep. The group may have confirmed a
  // later one under another leader.
  if (!check_contact(agent(), runtime_.now()) || directory.went_back() ||
      directory.revision() != directory.whole_revision() || directory.revision() < machine.meta().orders())
    return;
  tick.set_retention(directory.retention());
  tick.set_history(directory.history() == 0 ? kForever : directory.history());
  for (const auto& [id, chain] : machine.chains()) {
    const pb::ChainRecord* record = directory.find_chain(id);
    if (record != nullptr && record->retired() && !chain.head().has_retired_at() &&
        tick.retired_size() < kMostEndsAtOnce)
      tick.add_retired(id);
    if (record == nullptr && id <= directory.chains_known_through() && chain.head().erased() &&
        tick.freed_size() < kMostEndsAtOnce)
      tick.add_freed(id);
    const auto tenant =
        directory.tenants().find(record == nullptr ? chain.head().tenant() : record->chain().tenant());
    if (tenant != directory.tenants().end() && tenant->second.has_retention())
      (*tick.mutable_retentions())[id] = tenant->second.retention();
  }
}

void LedgerNode::pass_on_orders() {
  const control::Directory& directory = agent().directory();
  const uint64_t since = std::exchange(passed_on_, directory.whole_revision());
  if (directory.retention_set_at() > since || !directory.withdrawn_since(since).empty()) service_.tick_now();
}

Status LedgerNode::health() {
  if (Status disk = host().health(); !disk) return disk;
  for (const raft::GroupId group : host().groups()) {
    const auto replica = host().status(group);
    if (!replica || replica->recovering) return fail(Code::kUnavailable, "group {} is recovering", group);
    if (replica->stalled) return fail(Code::kUnavailable, "the disk has not synced for seconds");
    if (replica->leader.empty()) return fail(Code::kUnavailable, "group {} has no leader", group);
  }
  return check_contact(role_.agent(), runtime_.now());
}

void LedgerNode::report(io::Metrics& metrics) {
  metrics.gauge("chainwitness_store_failed", "1 while the disk is full.", !host().health());
  metrics.gauge("chainwitness_disk_free_bytes", "The room on the store's file system.", disk_.free_bytes());
  if (disk_.room().has_hours_left()) {
    metrics.gauge("chainwitness_disk_left_seconds",
                  "Until it has no room for verdicts, at the last day's rate.",
                  disk_.room().hours_left() * 3600.0);
  }
  if (const auto unowned = role_.unowned_chains())
    metrics.gauge("chainwitness_chains_behind", "Chains with no verifier that is up.", *unowned);
  for (const raft::GroupId group : host().groups()) {
    if (const auto replica = host().status(group)) report_replica(*replica, metrics);
    for (const Kind kind : {Kind::kDrop, Kind::kModify, Kind::kInject, Kind::kReroute}) {
      if (const auto age = service_.finding_age(group, kind)) {
        metrics.gauge("chainwitness_finding_age_seconds",
                      "From a leader: since its group last saved a finding.",
                      static_cast<double>(*age) / kSecond,
                      {{"group", std::to_string(group)}, {"kind", std::string(name_of(kind))}});
      }
    }
  }
}

}  // namespace cw::node
