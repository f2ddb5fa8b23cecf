#pragma once

#include <set>
#include <unordered_map>

#include "control/registrar.h"

namespace cw::control {

// The syncs that wait on one replica, at most one for each node. Each is answered once there is something to
// say, or its time is up.
class HeldSyncs {
 public:
  // What a node that knows `revision` would be told now.
  using UpdateFor = std::function<pb::SyncUpdate(const pb::NodeSpec& node, uint64_t revision)>;

  // Whether all its news can wait until its time is up.
  using CanWait = std::function<bool(const pb::NodeSpec& node, uint64_t revision)>;

  HeldSyncs(UpdateFor update_for, CanWait can_wait)
      : update_for_(std::move(update_for)), can_wait_(std::move(can_wait)) {}

  // If it holds the sync, it first answers the node's earlier one.
  void answer_or_hold(const pb::SyncRequest& request, SyncAnswer answer, Nanos now);

  // These answer the syncs for which there is news.
  void review(const std::string& node) { release(node, false); }
  void review_watchers();  // Those of gateways and ledger nodes, which hear of every change.
  void review_all();

  void answer_overdue(Nanos now);

  // Gives `update` to the node that is due last of those that could as well call another replica, if any
  // waits.
  void answer_a_caller(const pb::SyncUpdate& update);

  size_t callers() const { return held_.size() - juniors_; }  // Each has a connection.

 private:
  struct Held {
    pb::NodeSpec node;
    uint64_t revision = 0;
    Nanos deadline = 0;
    SyncAnswer answer;
    bool junior = false;
  };

  void release(const std::string& node, bool even_without_news);
  SyncAnswer take(const std::string& node);

  const UpdateFor update_for_;
  const CanWait can_wait_;
  std::unordered_map<std::string, Held> held_;
  std::set<std::pair<Nanos, std::string>> by_deadline_;
  std::set<std::string> watchers_;
  size_t juniors_ = 0;
};

}  // namespace cw::control
