#include "control/client.h"

#include "control/commands.h"
#include "control/protocol.h"

namespace cw::control {

void Client::submit(pb::ControlCommand command, std::function<void(Result<pb::ControlResult>)> done) {
  stamp(command, runtime_.wall(), [this] { return runtime_.random(); });
  raft::call<pb::ControlResult>(
      groups_, kControlGroup, kCommand, command,
      [done = std::move(done)](Result<pb::ControlResult> result) { done(outcome_of(std::move(result))); });
}

void Client::status(const std::string& node, std::function<void(Result<pb::ClusterStatus>)> done) {
  pb::StatusRequest request;
  request.set_node(node);
  raft::call<pb::ClusterStatus>(groups_, kControlGroup, kStatus, request, std::move(done));
}

void Client::unheard(const pb::Audience& audience, std::function<void(Result<pb::Unheard>)> done) {
  raft::call<pb::Unheard>(groups_, kControlGroup, kUnheard, audience, std::move(done));
}

}  // namespace cw::control
