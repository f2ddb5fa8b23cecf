#include "control/sync_server.h"

#include "control/news.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

constexpr Nanos kTick = 20 * kMillisecond;

// A follower keeps its taps through an election, which spares the cluster a rush of thousands of calls.
constexpr Nanos kLeaderlessLimit = 1500 * kMillisecond;

bool same_spec(const pb::NodeSpec& a, const pb::NodeSpec& b) {
  return a.role() == b.role() && a.host() == b.host() && a.rpc_address() == b.rpc_address() &&
         a.packet_address() == b.packet_address() && a.capacity_pps() == b.capacity_pps();
}

}  // namespace

SyncServer::SyncServer(Runtime& runtime, raft::Host& host, Client& client, Roster& roster)
    : runtime_(runtime), host_(host), client_(client), roster_(roster) {
  serve<pb::SyncRequest, pb::SyncUpdate>(runtime_, kSync, std::bind_front(&SyncServer::on_sync, this));
  runtime_.after(kTick, [this] { tick(); });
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
  roster_.hear(request, runtime_.now());
  if (!request.first() || is_tap(node.role())) return answer_or_hold(request, std::move(answer));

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
  client_.submit(std::move(command),
                 [this, answer = std::move(answer)](const Result<pb::ControlResult>& result) {
                   if (!result) return answer(result.error());
                   pb::SyncUpdate again;
                   again.set_redirected(true);
                   if (host_.leads(kControlGroup)) again.set_leader(leader_);
                   answer(again);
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
  if (node.role() == pb::NodeSpec::GATEWAY || node.role() == pb::NodeSpec::LEDGER) {
    watching_all_.insert(node.name());
  }
}

bool SyncServer::serves(pb::NodeSpec::Role role) const {
  if (host_.leads(kControlGroup)) return !is_tap(role) || alone_;
  return is_tap(role) && led_at_ > runtime_.now() - kLeaderlessLimit;
}

pb::SyncUpdate SyncServer::redirect(pb::NodeSpec::Role role) const {
  pb::SyncUpdate update;
  update.set_redirected(true);
  if (!is_tap(role)) update.set_leader(leader_);
  return update;
}

pb::SyncUpdate SyncServer::update_for(const pb::NodeSpec& node, uint64_t revision) const {
  const ClusterState* state = state_on(host_);
  if (state == nullptr || !serves(node.role())) return redirect(node.role());
  return news_for(*state, node, revision);
}

void SyncServer::release(const std::string& node, bool even_without_news) {
  const auto found = held_.find(node);
  if (found == held_.end()) return;
  pb::SyncUpdate update = update_for(found->second.node, found->second.revision);
  if (!even_without_news && !update.redirected() && is_empty(update)) return;
  const Held held = std::move(found->second);
  held_.erase(found);
  by_deadline_.erase({held.deadline, held.node.name()});
  watching_all_.erase(held.node.name());
  held.answer(std::move(update));
}

void SyncServer::review_all() {
  const std::vector<std::pair<Nanos, std::string>> all(by_deadline_.begin(), by_deadline_.end());
  for (const auto& [deadline, node] : all) release(node, false);
}

// Verifiers and taps learn of a group's new members when their hold ends, which is soon enough.
void SyncServer::on_applied(const std::set<std::string>& touched) {
  for (const std::string& node : touched) release(node, false);
  for (const std::string& node : std::set(watching_all_)) release(node, false);
}

void SyncServer::tick() {
  runtime_.after(kTick, [this] { tick(); });
  const Nanos now = runtime_.now();
  const auto status = host_.status(kControlGroup);
  const raft::Address leader = status ? status->leader : "";
  const bool was_led = led_at_ > now - kLeaderlessLimit - 2 * kTick;
  if (!leader.empty() && !status->recovering) led_at_ = now;
  alone_ = status && status->voters.size() == 1;

  const bool newly_cut_off = was_led && led_at_ <= now - kLeaderlessLimit;
  if (std::exchange(leader_, leader) != leader || newly_cut_off) review_all();
  while (!by_deadline_.empty() && by_deadline_.begin()->first <= now) {
    release(std::string(by_deadline_.begin()->second), true);
  }
}

}  // namespace cw::control
