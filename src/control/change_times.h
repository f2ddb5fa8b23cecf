#pragma once

#include "control/cluster_state.h"
#include "raft/status.h"

namespace cw::control {

// When each change to a chain reached this replica of group 0, on its steady clock. A verifier that hears
// late can so date a change whatever the wall clocks say. It is kept in memory, while the earlier settings
// are, or the chain is closing.
class ChangeTimes {
 public:
  void on_beat(const std::optional<raft::ReplicaStatus>& status, Nanos now);
  void on_applied(const ClusterState& state, Nanos now);

  // Sets `made` in each of the settings whose time it knows.
  void tell(pb::SyncUpdate& update, Nanos now) const;

 private:
  struct Made {
    Nanos after = 0;
    Nanos by = 0;
  };

  std::map<ChainId, std::map<Nanos, Made>> made_;  // By `changed_at` or `removed_at`.
  uint64_t revision_ = 0;
  Nanos last_beat_ = kLongAgo;
  Nanos in_step_since_ = kForever;
  Nanos current_at_ = kLongAgo;  // It had every change until then.
};

// For the node that asked at `asked_at`, and has the answer now.
void place_change_times(pb::SyncUpdate& update, Nanos asked_at, Nanos now);

}  // namespace cw::control
