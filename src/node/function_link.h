#pragma once

#include "io/route.h"

namespace cw::node {

// Decides whether a datagram at a witness's return port came from one function.
//
// It must have the function's address as its source, and arrive on the interface that leads to the function,
// which nobody on another link can forge.
//
// On this host all senders share one interface, so there a function that answers from its own port is held to
// it. That is unless it has used many others, as a VXLAN device does, which meets its own port only by
// chance.
class FunctionLink {
 public:
  bool admits(const io::Endpoint& function, const io::Origin& origin, Nanos now);

 private:
  bool leads_to_function(int interface) const;

  io::Endpoint function_;
  std::optional<io::Route> route_;
  Nanos next_look_up_ = kLongAgo;
  uint16_t last_port_ = 0;
  int port_changes_ = 0;
};

}  // namespace cw::node
