#pragma once

#include "control/cluster_state.h"

// What each node is told of the cluster's state. Directory says what that is for each role.
namespace cw::control {

// The changes after revision `since` that concern the node, or their first page.
pb::SyncUpdate news_for(const ClusterState& state, const pb::NodeSpec& node, uint64_t since);

// news_for, for a state that dozens of ledger nodes follow. Their news differs only by `since`, so each page
// is made once. forget() it whenever the state has changed.
class SharedNews {
 public:
  pb::SyncUpdate news_for(const ClusterState& state, const pb::NodeSpec& node, uint64_t since);
  void forget() { by_since_.clear(); }

 private:
  static constexpr size_t kMostPages = 64;

  uint64_t revision_ = 0;
  std::map<uint64_t, pb::SyncUpdate> by_since_;
};

// Dozens of ledger nodes hear of every chain, so what each needs is sent packed. This puts it among `chains`.
void unpack_assignments(pb::SyncUpdate& update);

bool is_empty(const pb::SyncUpdate& update);

}  // namespace cw::control
