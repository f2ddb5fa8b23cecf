#pragma once

#include "control/client.h"
#include "control/directory.h"

namespace cw::control {

// A gateway's memory of how far the cluster has got. It shows that to group 0 every few seconds, and without pause
// while the group is away, so that ledgers which were put back from old files find out (recovery.h). It must last
// until the runtime has stopped.
class Pulse {
 public:
  // `saved` is what `save` last got. Both may be empty.
  Pulse(Runtime& runtime, const Directory& directory, const std::string& saved,
        std::function<void(std::string)> save);

 private:
  void beat();

  Runtime& runtime_;
  const Directory& directory_;
  const std::function<void(std::string)> save_;
  raft::GroupClient groups_;
  Client client_;
  pb::ControlCommand::Recovery seen_;
};

}  // namespace cw::control
