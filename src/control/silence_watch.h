#pragma once

#include <unordered_map>

#include "control/protocol.h"
#include "raft/host.h"

namespace cw::control {

// A second opinion on who is dead. A verifier reports to the leaders of its verdict groups three times a
// second, on connections that have nothing to do with group 0. This keeps when, and tells the controller if
// that asks. It must last until the runtime has stopped.
class SilenceWatch {
 public:
  SilenceWatch(Runtime& runtime, const raft::Host& host);

  void hear(raft::GroupId group, const std::string& server);
  // Call it several times a second.
  void tick();

 private:
  struct Led {
    Nanos listening_since = 0;
    std::unordered_map<std::string, Nanos> heard_at;  // By server.
  };

  pb::Silences answer(const pb::Silences& question) const;

  Runtime& runtime_;
  const raft::Host& host_;
  std::map<raft::GroupId, Led> led_;
  Nanos ticked_at_ = kLongAgo;
};

}  // namespace cw::control
