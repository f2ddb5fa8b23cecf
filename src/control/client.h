#pragma once

#include "control.pb.h"
#include "raft/group_client.h"

namespace cw::control {

// The operator's requests, sent to whichever replica leads group 0. `groups` must know that group's members.
class Client {
 public:
  Client(Runtime& runtime, raft::GroupClient& groups) : runtime_(runtime), groups_(groups) {}

  // Stamps the command and sends it. With kUnavailable it may still take effect.
  void submit(pb::ControlCommand command, std::function<void(Result<pb::ControlResult>)> done);

  // Of one node, or of all if `node` is empty.
  void status(const std::string& node, std::function<void(Result<pb::ClusterStatus>)> done);

  void unheard(const pb::Audience& audience, std::function<void(Result<pb::Unheard>)> done);

 private:
  Runtime& runtime_;
  raft::GroupClient& groups_;
};

}  // namespace cw::control
