#include "control/held_syncs.h"

#include "control/news.h"
#include "control/protocol.h"

namespace cw::control {
namespace {

bool has_something_to_say(const pb::SyncUpdate& update) { return update.redirected() || !is_empty(update); }

}  // namespace

void HeldSyncs::answer_or_hold(const pb::SyncRequest& request, SyncAnswer answer, Nanos now) {
  const pb::NodeSpec& node = request.node();
  pb::SyncUpdate update = update_for_(node, request.revision());
  if (request.at_once() || (has_something_to_say(update) && !can_wait_(node, request.revision())))
    return answer(std::move(update));

  release(node.name(), true);
  const Nanos deadline = now + sync_hold(node.role()) + extra_hold(node.role(), update.servers());
  held_[node.name()] = {node, request.revision(), deadline, std::move(answer), request.junior()};
  juniors_ += request.junior() ? 1 : 0;
  by_deadline_.emplace(deadline, node.name());
  if (syncs_with_leader(node.role())) watchers_.insert(node.name());
}

void HeldSyncs::review_watchers() {
  for (const std::string& node : std::set(watchers_)) review(node);
}

void HeldSyncs::review_all() {
  const std::vector<std::pair<Nanos, std::string>> all(by_deadline_.begin(), by_deadline_.end());
  for (const auto& [deadline, node] : all) review(node);
}

void HeldSyncs::answer_overdue(Nanos now) {
  while (!by_deadline_.empty() && by_deadline_.begin()->first <= now) {
    release(std::string(by_deadline_.begin()->second), true);
  }
}

void HeldSyncs::answer_a_caller(const pb::SyncUpdate& update) {
  const auto may_move = [this](const auto& entry) {
    return !held_.at(entry.second).junior && !watchers_.contains(entry.second);
  };
  const auto caller = std::find_if(by_deadline_.rbegin(), by_deadline_.rend(), may_move);
  if (caller != by_deadline_.rend()) take(caller->second)(update);
}

void HeldSyncs::release(const std::string& node, bool even_without_news) {
  const auto found = held_.find(node);
  if (found == held_.end() || (!even_without_news && can_wait_(found->second.node, found->second.revision)))
    return;
  pb::SyncUpdate update = update_for_(found->second.node, found->second.revision);
  if (!even_without_news && !has_something_to_say(update)) return;
  take(node)(std::move(update));
}

SyncAnswer HeldSyncs::take(const std::string& node) {
  Held held = std::move(held_.extract(node).mapped());
  by_deadline_.erase({held.deadline, held.node.name()});
  watchers_.erase(held.node.name());
  juniors_ -= held.junior ? 1 : 0;
  return std::move(held.answer);
}

}  // namespace cw::control
