#include "control/sync_server.h"

#include "control/groups.h"
#include "control/news.h"
#include "control/protocol.h"
#include "raft/beat.h"

namespace cw::control {
namespace {

constexpr int kSentAwayInATick = 2;

// When a whole cluster starts, no replica is ready, and nodes that tried each in turn would connect to all.
constexpr Nanos kStartingTime = kSecond;

bool same_spec(const pb::NodeSpec& a, const pb::NodeSpec& b) {
  return a.role() == b.role() && a.host() == b.host() && a.rpc_address() == b.rpc_address() &&
         a.packet_address() == b.packet_address() && a.capacity_pps() == b.capacity_pps();
}

// The node is sent back here, by when this replica has most likely applied the command.
Result<pb::SyncUpdate> ask_again_after(const Result<pb::ControlResult>& result) {
  if (!result) return result.error();
  pb::SyncUpdate again;
  again.set_redirected(true);
  again.set_ask_again(true);
  return again;
}

}  // namespace

SyncServer::SyncServer(Runtime& runtime, raft::Host& host, Client& client, Roster& roster, raft::Address self)
    : runtime_(runtime),
      host_(host),
      client_(client),
      roster_(roster),
      self_(std::move(self)),
      started_at_(runtime.now()),
      relay_(runtime, host, roster, self_) {
  serve<pb::SyncRequest, pb::SyncUpdate>(runtime_, kSync, std::bind_front(&SyncServer::on_sync, this));
  raft::after_beats(runtime_, 1, [this] { tick(); });
}

void SyncServer::on_sync(pb::SyncRequest request, Answer answer) {
  const pb::NodeSpec& node = request.node();
  if (request.format() != kFormat) return answer(fail(Code::kInvalid, "the node is of another version"));
  const ClusterState* state = state_on(host_);
  if (state == nullptr || !serves(node.role())) return answer(redirect(node.role()));

  const pb::NodeRecord* known = state->node(node.name());
  if (known == nullptr || !same_spec(known->spec(), node)) {
    if (state->revision() < request.revision()) return answer(redirect(node.role()));
    if (known == nullptr || request.first()) return register_node(request, std::move(answer));
    return answer(fail(Code::kConflict, "another process has since registered as '{}', at {}", node.name(),
                       known->spec().rpc_address()));
  }
  if (request.life() != 0 && request.life() != known->life()) {
    starting_[node.name()] = {request.life(), std::move(answer)};
    return note_starts();
  }
  roster_.hear(*state, request, runtime_.now());
  const bool guides_placement = node.role() == pb::NodeSpec::VERIFIER || node.role() == pb::NodeSpec::EXIT;
  if (guides_placement || state->work(node.name()).awaited_by > 0) relay_.pass_on(request);
  if (!request.first() || !syncs_with_leader(node.role())) return answer_or_hold(request, std::move(answer));

  // A process's first view must not come from a deposed leader: a ledger node erases the replicas that its
  // view does not list. From then on its revision only rises.
  host_.read(kControlGroup,
             [this, request = std::move(request), answer = std::move(answer)](const Status& read) {
               read ? answer_or_hold(request, answer) : answer(read.error());
             });
}

void SyncServer::register_node(const pb::SyncRequest& request, Answer answer) {
  pb::ControlCommand command;
  *command.mutable_apply()->add_nodes() = request.node();
  client_.submit(std::move(command), [answer = std::move(answer)](const Result<pb::ControlResult>& result) {
    answer(ask_again_after(result));
  });
}

// One command at a time, so that a whole fleet's start takes few.
void SyncServer::note_starts() {
  if (starting_.empty() || std::exchange(noting_starts_, true)) return;
  pb::ControlCommand command;
  for (const auto& [node, start] : starting_) {
    pb::ControlCommand::Starts::Start& tap = *command.mutable_starts()->add_taps();
    tap.set_node(node);
    tap.set_life(start.life);
  }
  client_.submit(std::move(command),
                 [this, noted = std::exchange(starting_, {})](const Result<pb::ControlResult>& result) {
                   noting_starts_ = false;
                   for (const auto& [node, start] : noted) start.answer(ask_again_after(result));
                   note_starts();
                 });
}

void SyncServer::answer_or_hold(const pb::SyncRequest& request, Answer answer) {
  const pb::NodeSpec& node = request.node();
  pb::SyncUpdate update = update_for(node, request.revision());
  if (request.at_once() || update.redirected() || !is_empty(update)) return answer(std::move(update));

  release(node.name(), true);
  const Nanos deadline = runtime_.now() + sync_hold(node.role());
  held_[node.name()] = {node, request.revision(), deadline, std::move(answer)};
  by_deadline_.emplace(deadline, node.name());
  if (syncs_with_leader(node.role())) watching_all_.insert(node.name());
}

bool SyncServer::serves(pb::NodeSpec::Role role) const {
  return syncs_with_leader(role) ? host_.leads(kControlGroup) : relay_.in_touch();
}

pb::SyncUpdate SyncServer::redirect(pb::NodeSpec::Role role) const {
  pb::SyncUpdate update;
  update.set_redirected(true);
  update.set_no_replica(!host_.status(kControlGroup));
  if (syncs_with_leader(role)) {
    update.set_leader(leader_);
  } else if (runtime_.now() - started_at_ < kStartingTime) {
    update.set_ask_again(true);
  }
  return update;
}

pb::SyncUpdate SyncServer::update_for(const pb::NodeSpec& node, uint64_t revision) const {
  const ClusterState* state = state_on(host_);
  if (state == nullptr || !serves(node.role())) return redirect(node.role());
  pb::SyncUpdate news = news_for(*state, node, revision);
  // A replica that is to leave may never learn that it has, so it passes on the new members and then sends
  // its nodes away.
  const pb::Group& group = state->groups().at(kControlGroup);
  const bool leaving = !group.target().empty() && std::ranges::count(wanted_addresses(group), self_) == 0;
  return leaving && !syncs_with_leader(node.role()) && is_empty(news) ? redirect(node.role()) : news;
}

void SyncServer::release(const std::string& node, bool even_without_news) {
  const auto found = held_.find(node);
  if (found == held_.end()) return;
  pb::SyncUpdate update = update_for(found->second.node, found->second.revision);
  if (!even_without_news && !update.redirected() && is_empty(update)) return;
  take_held(node)(std::move(update));
}

SyncServer::Answer SyncServer::take_held(const std::string& node) {
  Held held = std::move(held_.extract(node).mapped());
  by_deadline_.erase({held.deadline, held.node.name()});
  watching_all_.erase(held.node.name());
  return std::move(held.answer);
}

void SyncServer::review_all() {
  const std::vector<std::pair<Nanos, std::string>> all(by_deadline_.begin(), by_deadline_.end());
  for (const auto& [deadline, node] : all) release(node, false);
}

// Verifiers learn of other groups' new members when their hold ends. Everyone must learn of group 0's at
// once, before the members that they know are gone.
void SyncServer::on_applied(const std::set<std::string>& touched) {
  for (const std::string& node : touched) release(node, false);
  const ClusterState* state = state_on(host_);
  const uint64_t members = state == nullptr ? 0 : state->groups().at(kControlGroup).revision();
  std::exchange(members_revision_, members) == members ? review_watchers() : review_all();
}

void SyncServer::review_watchers() {
  for (const std::string& node : std::set(watching_all_)) release(node, false);
}

// A rush leaves the replicas uneven, and one that returns has no callers. Taps can move at no cost.
void SyncServer::send_some_elsewhere() {
  pb::SyncUpdate away;
  away.set_redirected(true);
  away.set_leader(relay_.emptier_than(held_.size()));
  const auto is_of_tap = [this](const auto& entry) { return is_tap(held_.at(entry.second).node.role()); };
  for (int i = 0; i < kSentAwayInATick && !away.leader().empty(); ++i) {
    const auto tap = std::find_if(by_deadline_.rbegin(), by_deadline_.rend(), is_of_tap);
    if (tap == by_deadline_.rend()) return;
    take_held(tap->second)(away);
  }
}

void SyncServer::tick() {
  raft::after_beats(runtime_, 1, [this] { tick(); });
  const Nanos now = runtime_.now();
  const auto status = host_.status(kControlGroup);
  const raft::Address leader = status ? status->leader : "";
  const bool leader_changed = std::exchange(leader_, leader) != leader;
  const bool lost_touch = std::exchange(in_touch_, relay_.in_touch()) && !relay_.in_touch();
  if (lost_touch) review_all();
  if (leader_changed) review_watchers();
  send_some_elsewhere();
  if (const ClusterState* state = state_on(host_);
      state != nullptr && state->nodes().size() < roster_.size()) {
    roster_.forget_all_but(*state);
  }
  while (!by_deadline_.empty() && by_deadline_.begin()->first <= now) {
    release(std::string(by_deadline_.begin()->second), true);
  }
}

}  // namespace cw::control
