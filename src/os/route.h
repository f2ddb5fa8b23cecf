#pragma once

#include <optional>

#include "os/udp.h"

namespace cw::io {

struct Route {
  int interface = 0;   // By which datagrams leave.
  bool local = false;  // The address is this host's own.
};

// Asks the kernel, which answers at once. Gives nothing if the address cannot be reached.
std::optional<Route> find_route(const Endpoint& to);

// 0 if there is no such interface.
size_t mtu_of(int interface);

// Whether a tunnel device takes the datagrams for this endpoint of the host's own, in whichever namespace the
// device lies. A program that has turned multicast loopback off passes for one.
bool is_tunnel_port(const Endpoint& local);

}  // namespace cw::io
