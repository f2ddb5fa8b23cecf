#pragma once

#include "control/agent.h"
#include "control/client.h"

namespace cw::control {

// A gateway's memory of how far the cluster has got. It shows that to group 0 every few seconds, and without
// pause while the group is away, so that ledgers which were put back from old files find out (rollback.h). It
// must last until the runtime has stopped.
class Pulse {
 public:
  // `saved` is what `save` last got. Both may be empty. What is from another incarnation is ignored.
  Pulse(Runtime& runtime, const Agent& agent, uint64_t incarnation, const std::string& saved,
        std::function<void(std::string)> save);

 private:
  void wait();
  bool due() const;
  void beat();

  Runtime& runtime_;
  const Agent& agent_;
  const std::function<void(std::string)> save_;
  raft::GroupClient groups_;
  Client client_;
  pb::ControlCommand::Seen seen_;
  Nanos next_beat_ = kLongAgo;
};

}  // namespace cw::control
