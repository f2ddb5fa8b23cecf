#pragma once

#include "os/route.h"

namespace cw::node {

// Decides whether a datagram at a witness's return port came from one function.
//
// It must have the function's address as its source, and arrive on the interface that leads to the function,
// which nobody on another link can forge.
//
// On this host all senders share one interface, so there a function that answers from its own port is held to
// it. That is unless it is a VXLAN device, or has used many other ports as one does: a device meets its own
// port only by chance.
class FunctionLink {
 public:
  bool admits(const io::Endpoint& function, const io::Origin& origin, Nanos now);

 private:
  bool leads_to_function(int interface) const;
  bool may_use(uint16_t port, Nanos now);

  io::Endpoint function_;
  std::optional<io::Route> route_;
  Nanos next_look_up_ = kLongAgo;
  uint16_t last_port_ = 0;
  int port_changes_ = 0;
  bool uses_any_port_ = false;
  Nanos next_port_look_up_ = kLongAgo;
};

}  // namespace cw::node
