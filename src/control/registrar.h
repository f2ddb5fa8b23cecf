#pragma once

#include <map>

#include "control/client.h"
#include "control/cluster_state.h"

namespace cw::control {

using SyncAnswer = std::function<void(Result<pb::SyncUpdate>)>;

// Writes to group 0 what a sync says of its node. Each answer sends the node back here, by when this replica
// has most likely applied the command.
class Registrar {
 public:
  explicit Registrar(Client& client) : client_(client) {}

  // The node is new, or has new addresses.
  void register_node(const pb::SyncRequest& request, SyncAnswer answer);

  // A tap has a new process, or other leftovers or bindings; or any node's program has a `new_edition`.
  void note_start(const pb::SyncRequest& request, bool new_edition, SyncAnswer answer);

  // Raises the alarm if the node's mark is of a later state. The log decides, since this replica may only
  // lag.
  void check_mark(const ClusterState& state, const pb::SyncRequest& request);

 private:
  struct Starting {
    pb::ControlCommand::Starts::Start start;
    SyncAnswer answer;
  };

  void submit_starts();

  Client& client_;
  std::map<std::string, Starting> starting_;  // By node, for the next command.
  bool submitting_ = false;
  bool alarming_ = false;
};

}  // namespace cw::control
