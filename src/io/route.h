#pragma once

#include <optional>

#include "io/udp.h"

namespace cw::io {

struct Route {
  int interface = 0;   // By which datagrams leave.
  bool local = false;  // The address is this host's own.
};

// Asks the kernel, which answers at once. Gives nothing if the address cannot be reached.
std::optional<Route> find_route(const Endpoint& to);

}  // namespace cw::io
