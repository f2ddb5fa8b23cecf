#include "control/status.h"

#include <algorithm>

#include "control/drain.h"
#include "control/editions.h"
#include "control/groups.h"
#include "control/health.h"
#include "control/incarnation.h"
#include "control/joining.h"
#include "control/machine.h"
#include "control/ports.h"
#include "control/protocol.h"
#include "control/replica_plan.h"
#include "control/risks.h"
#include "control/rollback.h"
#include "control/upgrade.h"

namespace cw::control {
namespace {

constexpr Nanos kPresenceTimeout = 500 * kMillisecond;
constexpr Nanos kTimeForANode = 10 * kMicrosecond;  // To judge and send its status, on a slow machine.
constexpr int kNodesInATurn = 2000;

uint32_t in_milliseconds(Nanos duration) { return std::clamp<Nanos>(duration / kMillisecond, 0, UINT32_MAX); }

std::optional<LastWord> last_word(const Roster& roster, const TapWords& taps, const pb::NodeSpec& node,
                                  Nanos now) {
  if (const auto found = taps.find(node.name()); found != taps.end()) return found->second;
  const Roster::Entry* entry = roster.find(node.name());
  return entry == nullptr ? std::nullopt
                          : std::optional(LastWord{now - entry->heard_at, entry->version, entry->unwatched,
                                                   entry->unheld});
}

pb::NodeStatus node_status(const ClusterState& state, const Roster& roster, const TapWords& taps,
                           const pb::NodeRecord& record, Nanos now) {
  const pb::NodeSpec& node = record.spec();
  pb::NodeStatus status;
  *status.mutable_record()->mutable_spec() = node;
  status.mutable_record()->set_draining(record.draining());
  status.set_edition(edition_of(state, record));
  status.set_ahead(node.name() == state.settings().went_back());
  for (const pb::Leftover& leftover : record.leftovers().list()) {
    if (leftover.state() != pb::Leftover::FORMER) (*status.add_leftovers() = leftover).clear_seal();
  }
  if (const auto word = last_word(roster, taps, node, now)) {
    status.set_silent_ms(in_milliseconds(word->silence));
    status.set_version(word->version);
    status.set_up(word->silence <= (is_tap(node.role()) ? sync_hold(node.role()) + kSecond : kSilenceLimit));
    status.set_unwatched(status.up() && word->unwatched);
    if (status.up()) status.set_unheld(word->unheld);
  }
  const std::set<ChainId>& chains = state.work(node.name()).chains;
  status.set_chains(chains.size());
  double pps = 0;
  for (const ChainId id : chains) pps += roster.pps(id);
  status.set_pps(static_cast<uint32_t>(pps));
  if (const Roster::Entry* entry = roster.find(node.name()); entry != nullptr && status.up()) {
    status.set_max_lag_ms(entry->max_lag_ms);
    status.set_disk_full(entry->disk_full);
    if (node.role() == pb::NodeSpec::LEDGER) *status.mutable_room() = entry->room;
    status.mutable_replicas()->Assign(entry->replicas.begin(), entry->replicas.end());
  }
  if (record.draining()) {
    DrainProgress progress = drain_progress(state, roster, node, now);
    status.set_safe_to_stop(progress.safe_to_stop);
    status.set_drain_note(std::move(progress.note));
  }
  return status;
}

std::string replica_state(const pb::Group& group, const pb::GroupMember& member, const Leader& leader,
                          const Roster& roster, Nanos now) {
  const Roster::Entry* entry = roster.find(member.node());
  if (entry == nullptr || now - entry->heard_at > kSilenceLimit) return "down";
  if (entry->disk_full) return "disk full";
  if (!group.target().empty()) {
    if (std::ranges::count(group.target(), member.node()) == 0) return "leaving";
    if (member.node() == newcomer(group)) return "joining";
  }
  const auto own = std::ranges::find(entry->replicas, group.id(), &pb::ReplicaReport::group);
  const bool doubted =
      leader.report != nullptr && std::ranges::count(leader.report->unhealthy(), member.address()) > 0;
  return own == entry->replicas.end() || own->recovering() || doubted ? "catching up" : "healthy";
}

pb::GroupStatus group_status(const pb::Group& group, const Roster& roster, Nanos now) {
  const Leader leader = leader_of(group, roster, now);
  pb::GroupStatus status;
  status.set_id(group.id());
  status.set_leader(leader.node);
  if (leader.report != nullptr) status.set_term(leader.report->term());
  status.set_wanted(wanted_members(group).size());
  for (const pb::GroupMember& member : group.members()) {
    pb::GroupStatus::Replica& replica = *status.add_replicas();
    replica.set_node(member.node());
    replica.set_state(replica_state(group, member, leader, roster, now));
    if (replica.state() == "healthy") status.set_healthy(status.healthy() + 1);
  }
  return status;
}

// That node, or all if the name is empty.
auto nodes_named(const ClusterState& state, const std::string& name) {
  const auto& all = state.nodes();
  return name.empty() ? std::ranges::subrange(all.begin(), all.end())
                      : std::ranges::subrange(all.lower_bound(name), all.upper_bound(name));
}

pb::TapPresence presence(const ClusterState& state, const Roster& roster, const std::string& only,
                         Nanos now) {
  pb::TapPresence taps;
  for (const auto& [name, node] : nodes_named(state, only)) {
    if (!is_tap(node.spec().role())) continue;
    const Roster::Entry* entry = roster.find(name);
    if (entry == nullptr) continue;
    taps.add_nodes(name);
    taps.add_versions(entry->version);
    if (entry->unwatched) taps.add_unwatched(name);
    if (!entry->unheld.empty()) (*taps.mutable_unheld())[name] = entry->unheld;
    taps.add_silent_ms(in_milliseconds(now - entry->heard_at));
  }
  return taps;
}

// Taps talk to any replica, so the leader asks every replica. One that does not answer adds nothing.
void gather_taps(Runtime& runtime, const pb::Group& group, const pb::StatusRequest& request,
                 std::function<void(TapWords)> done) {
  struct Gathering {
    int waiting = 0;
    TapWords taps;
    std::function<void(TapWords)> done;
  };
  const auto gathering = std::make_shared<Gathering>(Gathering{group.members_size(), {}, std::move(done)});
  const auto add = [gathering](const Result<pb::TapPresence>& heard) {
    for (int i = 0;
         heard && i < std::min({heard->nodes_size(), heard->silent_ms_size(), heard->versions_size()}); ++i) {
      LastWord& latest = gathering->taps[heard->nodes(i)];
      const Nanos silence = heard->silent_ms(i) * kMillisecond;
      if (silence >= latest.silence) continue;
      const auto unheld = heard->unheld().find(heard->nodes(i));
      latest = {silence, heard->versions(i), std::ranges::binary_search(heard->unwatched(), heard->nodes(i)),
                unheld != heard->unheld().end() ? unheld->second : ""};
    }
    if (--gathering->waiting == 0) gathering->done(std::move(gathering->taps));
  };
  for (const pb::GroupMember& member : group.members()) {
    call<pb::TapPresence>(runtime, member.address(), kPresence, request, kPresenceTimeout, add);
  }
}

// All but the nodes, which it must have.
void complete_status(const ClusterState& state, const Roster& roster, const std::string& node, Nanos now,
                     Nanos wall, pb::ClusterStatus& status) {
  status.set_revision(state.revision());
  status.set_retention(state.settings().retention());
  const auto has_its_name = [&](ChainId id) { return !state.chain(id)->chain().evicted(); };
  status.set_chains(state.chains_by_name().size() - std::ranges::count_if(state.closing(), has_its_name));
  status.set_tenants(
      std::ranges::count_if(state.tenants(), [](const auto& t) { return !t.second.removed(); }));
  for (const auto& [id, group] : state.groups()) *status.add_groups() = group_status(group, roster, now);
  // A chain that has only just been added has no verdict that is due.
  size_t unowned = std::ranges::count_if(state.unplaced(), [&](ChainId id) {
    return std::abs(wall - state.chain(id)->chain().added_at()) > kBehindMs * kMillisecond;
  });
  for (const std::string& verifier : state.verifiers()) {
    const Roster::Entry* entry = roster.find(verifier);
    if (entry == nullptr || now - entry->heard_at > kSilenceLimit)
      unowned += state.work(verifier).chains.size();
  }
  status.set_unowned_chains(unowned);
  status.set_restored_at(state.settings().restored_at());
  status.set_edition(edition_of(state));
  if (!node.empty()) return;
  status.set_outdated_chains(count_outdated(state));
  if (const std::string& ahead = state.settings().went_back(); !ahead.empty())
    status.add_problems(fmt::format("{}; {} knows of later changes", kWentBackAdvice, ahead));
  judge_health(status, held_retentions(state), chains_on_others_vnis(state));
  for (std::string& risk : list_risks(state)) status.add_risks(std::move(risk));
  for (std::string& risk : list_stranded_ports(state)) status.add_risks(std::move(risk));
}

// A fleet's status takes a second to make, so its nodes are added in turns, between other work.
struct StatusJob {
  Runtime& runtime;
  raft::Host& host;
  const Roster& roster;
  std::string node;
  TapWords taps;
  std::function<void(Result<pb::ClusterStatus>)> answer;
  pb::ClusterStatus status;
};

void end_job(StatusJob& job) {
  const ClusterState* state = state_on(job.host);
  if (state == nullptr) return job.answer(no_state());
  complete_status(*state, job.roster, job.node, job.runtime.now(), job.runtime.wall(), job.status);
  job.answer(std::move(job.status));
}

void go_on_with(const std::shared_ptr<StatusJob>& job) {
  const ClusterState* state = state_on(job->host);
  if (state == nullptr || !job->host.leads(kControlGroup)) return job->answer(no_state());
  if (!job->node.empty() && state->node(job->node) == nullptr)
    return job->answer(fail(Code::kNotFound, "there is no node '{}'", job->node));
  auto& added = *job->status.mutable_nodes();
  auto [next, end] = nodes_named(*state, job->node);
  if (!added.empty()) next = state->nodes().upper_bound(added.rbegin()->record().spec().name());
  for (int count = 0; next != end && count < kNodesInATurn; ++next, ++count)
    *added.Add() = node_status(*state, job->roster, job->taps, next->second, job->runtime.now());
  if (next != end) return job->runtime.after(0, [job] { go_on_with(job); });
  job->host.run_long(added.size() * kTimeForANode, [job] { end_job(*job); });
}

}  // namespace

pb::ClusterStatus make_status(const ClusterState& state, const Roster& roster, const TapWords& taps,
                              const std::string& node, Nanos now, Nanos wall) {
  pb::ClusterStatus status;
  for (const auto& [name, record] : nodes_named(state, node))
    *status.add_nodes() = node_status(state, roster, taps, record, now);
  complete_status(state, roster, node, now, wall, status);
  return status;
}

namespace {

// An invitation is made from this, so it must not come from a deposed leader.
void list_server(raft::Host& host, const std::string& server,
                 const std::function<void(Result<pb::ClusterStatus>)>& answer) {
  host.read(kControlGroup, [&host, server, answer](const Status& current) {
    if (!current) return answer(current.error());
    if (state_on(host) == nullptr) return answer(no_state());
    pb::ClusterStatus status;
    for (pb::NodeSpec& spec : nodes_of_server(*state_on(host), server))
      *status.add_nodes()->mutable_record()->mutable_spec() = std::move(spec);
    answer(std::move(status));
  });
}

}  // namespace

void serve_status(Runtime& runtime, raft::Host& host, const Roster& roster, std::string own_name) {
  serve<pb::StatusRequest, pb::TapPresence>(runtime, kPresence,
                                            [&](const pb::StatusRequest& request, const auto& answer) {
                                              const ClusterState* state = state_on(host);
                                              if (state == nullptr) return answer(no_state());
                                              answer(presence(*state, roster, request.node(), runtime.now()));
                                            });
  raft::serve<pb::StatusRequest, pb::ClusterStatus>(
      host, kStatus,
      [&, own_name = std::move(own_name)](raft::GroupId, const pb::StatusRequest& request,
                                          const auto& answer) {
        if (state_on(host) == nullptr) return answer(no_state());
        if (!request.server().empty()) return list_server(host, request.server(), answer);
        const pb::Group& group = state_on(host)->groups().at(kControlGroup);
        gather_taps(runtime, group, request, [&, request, answer](TapWords taps) {
          const auto job = std::make_shared<StatusJob>(
              StatusJob{runtime, host, roster, request.node(), std::move(taps), answer});
          job->status.set_controller(own_name);
          go_on_with(job);
        });
      });
}

}  // namespace cw::control
