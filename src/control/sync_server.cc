#include "control/sync_server.h"

#include "control/editions.h"
#include "control/incarnation.h"
#include "control/kept_bindings.h"
#include "control/limits.h"
#include "control/protocol.h"
#include "control/spec_rules.h"
#include "raft/beat.h"

namespace cw::control {
namespace {

bool same_spec(const pb::NodeSpec& a, const pb::NodeSpec& b) {
  return a.role() == b.role() && a.host() == b.host() && a.rpc_address() == b.rpc_address() &&
         a.packet_address() == b.packet_address() && a.capacity_pps() == b.capacity_pps() &&
         a.zone() == b.zone() && a.api_port() == b.api_port();
}

// Everyone must learn at once of an expulsion, of a new edition, and of group 0's new members before those
// that they know are gone. Verifiers learn of other groups' members when their hold ends.
uint64_t last_change_for_everyone(const ClusterState& state) {
  return std::max({state.groups().at(kControlGroup).revision(), state.trust().expulsions_revision(),
                   state.settings().edition_raised_at()});
}

// A report goes on to the leader and into `status`, so it holds only what the node's role and work allow.
void trim_report(const ClusterState& state, pb::SyncRequest& request) {
  constexpr size_t kLongestVersion = 32;
  constexpr size_t kLatelyMoved = 1024;
  const pb::NodeSpec& node = request.node();
  pb::NodeReport& report = *request.mutable_report();
  report.DiscardUnknownFields();
  if (report.version().size() > kLongestVersion) report.clear_version();
  if (node.role() != pb::NodeSpec::LEDGER) report.clear_replicas();
  const int most =
      node.role() == pb::NodeSpec::VERIFIER ? state.work(node.name()).chains.size() + kLatelyMoved : 0;
  for (auto* chains : {report.mutable_finished(), report.mutable_unreached(), report.mutable_gone_back(),
                       report.mutable_caught_up()})
    chains->Truncate(std::min(chains->size(), most));
  for (auto* chains : {report.mutable_stranded(), report.mutable_unattached()})
    chains->Truncate(std::min<int>(chains->size(), state.work(node.name()).chains.size()));
  report.mutable_list_ends()->Resize(report.finished_size(), 0);
  if (report.loads_size() > most) report.mutable_loads()->DeleteSubrange(most, report.loads_size() - most);
}

// Leftovers go into the log and into `status`, and are worth that only as news, from a tap, after a restore.
void trim_leftovers(const ClusterState& state, const pb::NodeRecord& known, pb::SyncRequest& request) {
  if (!request.has_leftovers()) return;
  pb::Leftovers& leftovers = *request.mutable_leftovers();
  const auto is_sound = [](const pb::Leftover& one) {
    return one.vni() <= kMaxVni && check_name("tenant", one.tenant()) &&
           (one.name().empty() || check_name("chain", one.name()));
  };
  leftovers.DiscardUnknownFields();
  const bool is_news = !known.has_leftovers() || known.leftovers().sum() != leftovers.sum();
  if (!is_news || state.incarnation() == 0 || !is_tap(known.spec().role()) ||
      leftovers.list_size() > kMaxLeftovers || !std::ranges::all_of(leftovers.list(), is_sound))
    request.clear_leftovers();
}

}  // namespace

SyncServer::SyncServer(Runtime& runtime, raft::Host& host, Client& client, Roster& roster,
                       const Directory& directory, const raft::Address& self)
    : runtime_(runtime),
      host_(host),
      roster_(roster),
      self_(self),
      registrar_(client),
      relay_(runtime, host, roster, self),
      router_(runtime, host, relay_, directory, self),
      held_(std::bind_front(&SyncServer::update_for, this), std::bind_front(&SyncServer::can_wait, this)) {
  serve<pb::SyncRequest, pb::SyncUpdate>(runtime_, kSync, std::bind_front(&SyncServer::on_sync, this));
  raft::after_beats(runtime_, 1, [this] { tick(); });
}

void SyncServer::on_sync(pb::SyncRequest request, SyncAnswer answer) {
  if (request.junior()) {
    answer = [this, answer = std::move(answer)](Result<pb::SyncUpdate> update) {
      if (update) update->set_replica(self_);
      answer(std::move(update));
    };
  }
  const pb::NodeSpec& node = request.node();
  if (request.format() != kFormat) return answer(fail(Code::kInvalid, "the node is of another version"));
  const ClusterState* state = state_on(host_);
  if (state == nullptr || !router_.serves(node.role())) return answer(router_.redirect(node.role()));

  const Edition edition = stated_edition(request.edition());
  if (edition < edition_of(*state))
    return answer(Editions{edition, edition}.check(edition_of(*state), "the cluster").error());
  registrar_.check_mark(*state, request);
  if (request.first() && !state->settings().export_key().empty()) {
    answer = [name = cluster_name(*state), answer = std::move(answer)](Result<pb::SyncUpdate> update) {
      if (update) update->set_cluster(name);
      answer(std::move(update));
    };
  }

  const pb::NodeRecord* known = state->node(node.name());
  if (known == nullptr || !same_spec(known->spec(), node)) {
    if (state->revision() < request.revision()) return answer(router_.redirect(node.role()));
    if (known == nullptr || request.first() || request.enrolment() > known->enrolment())
      return registrar_.register_node(request, std::move(answer));
    return answer(fail(Code::kConflict, "another process has since registered as '{}', at {}", node.name(),
                       known->spec().rpc_address()));
  }
  trim_leftovers(*state, *known, request);
  trim_bindings(*known, request);
  const bool new_edition = edition != edition_of(*state, *known);
  if (new_edition || request.has_leftovers() || request.has_bindings() ||
      (request.life() != 0 && request.life() != known->life()))
    return registrar_.note_start(request, new_edition, std::move(answer));
  // This replica has applied the process's start, and so all that the earlier ones had told.
  if (request.life() != 0 && known->has_bindings()) {
    answer = [kept = known->bindings(), answer = std::move(answer)](Result<pb::SyncUpdate> update) {
      if (update) *update->mutable_bindings() = kept;
      answer(std::move(update));
    };
  }
  trim_report(*state, request);
  roster_.hear(*state, request, runtime_.now());
  relay_.pass_on(request);
  if (!request.first() || !syncs_with_leader(node.role()))
    return held_.answer_or_hold(request, std::move(answer), runtime_.now());

  // A process's first view must not come from a deposed leader: a ledger node erases the replicas that its
  // view does not list. From then on its revision only rises.
  host_.read(kControlGroup,
             [this, request = std::move(request), answer = std::move(answer)](const Status& read) {
               read ? held_.answer_or_hold(request, answer, runtime_.now()) : answer(read.error());
             });
}

pb::SyncUpdate SyncServer::update_for(const pb::NodeSpec& node, uint64_t revision) const {
  const ClusterState* state = state_on(host_);
  if (state == nullptr || !router_.serves(node.role())) return router_.redirect(node.role());
  pb::SyncUpdate news = news_.news_for(*state, node, revision);
  if (node.role() == pb::NodeSpec::VERIFIER) change_times_.tell(news, runtime_.now());
  if (node.role() == pb::NodeSpec::LEDGER) {
    for (const std::string& name : state->ledgers()) {
      const Roster::Entry* heard = roster_.find(name);
      if (heard != nullptr && heard->room.is_short()) news.add_short_of_room(name);
    }
  }
  if (router_.is_leaving_for(*state, node.role()) && is_empty(news)) return router_.redirect(node.role());
  return news;
}

// A fleet's ports change hundreds of times a second, and each ledger node would be told of each by itself.
bool SyncServer::can_wait(const pb::NodeSpec& node, uint64_t revision) const {
  if (node.role() != pb::NodeSpec::LEDGER) return false;
  const ClusterState* state = state_on(host_);
  return state != nullptr && router_.serves(node.role()) && state->has_only_ports_since(revision);
}

void SyncServer::on_applied(const std::set<std::string>& touched) {
  news_.forget();
  const ClusterState* state = state_on(host_);
  if (state != nullptr) change_times_.on_applied(*state, runtime_.now());
  for (const std::string& node : touched) held_.review(node);
  const uint64_t changed_at = state == nullptr ? 0 : last_change_for_everyone(*state);
  std::exchange(told_everyone_at_, changed_at) == changed_at ? held_.review_watchers() : held_.review_all();
}

void SyncServer::tick() {
  raft::after_beats(runtime_, 1, [this] { tick(); });
  change_times_.on_beat(host_.status(kControlGroup), runtime_.now());
  router_.reroute(held_);
  if (const ClusterState* state = state_on(host_); state != nullptr && state->nodes().size() < roster_.size())
    roster_.forget_all_but(*state);
  held_.answer_overdue(runtime_.now());
}

}  // namespace cw::control
