#pragma once

#include "control/directory.h"
#include "control/heartbeat_relay.h"
#include "control/held_syncs.h"

namespace cw::control {

// Decides which nodes this replica of group 0 should serve, and where the others are to go.
class SyncRouter {
 public:
  SyncRouter(Runtime& runtime, raft::Host& host, HeartbeatRelay& relay, const Directory& directory,
             raft::Address self);

  bool serves(pb::NodeSpec::Role role) const;

  // Whether it has no more to offer such a node than the news of group 0's next members.
  bool is_leaving_for(const ClusterState& state, pb::NodeSpec::Role role) const;

  pb::SyncUpdate redirect(pb::NodeSpec::Role role) const;

  // Call it at each beat. Sends on the waiting nodes that should now be elsewhere.
  void reroute(HeldSyncs& held);

 private:
  Runtime& runtime_;
  raft::Host& host_;
  HeartbeatRelay& relay_;
  const Directory& directory_;
  const raft::Address self_;
  const Nanos started_at_;

  // As of the last beat.
  raft::Address leader_;
  bool in_touch_ = false;
};

}  // namespace cw::control
