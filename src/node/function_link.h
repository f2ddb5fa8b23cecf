#pragma once

#include "io/route.h"

namespace cw::node {

// Decides whether a datagram at a witness's return port came from one function.
//
// It must have the function's address as its source, and arrive on the interface that leads to the function,
// which nobody on another link can forge. A function that has once answered from its own port is held to that
// port too. The kernel's VXLAN devices never do: they send from ports of their own choice.
class FunctionLink {
 public:
  bool admits(const io::Endpoint& function, const io::Origin& origin, Nanos now);

 private:
  bool leads_to_function(int interface) const;

  io::Endpoint function_;
  std::optional<io::Route> route_;
  Nanos next_look_up_ = kLongAgo;
  bool uses_own_port_ = false;
};

}  // namespace cw::node
