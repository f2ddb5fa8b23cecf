#pragma once

#include "kernel/bindings.h"
#include "tap/logs.h"

namespace cw::kernel {

// One of a tap's points, or one port's share of a set's.
struct WantedPoint {
  Point point;  // As the settings have it, but with a port's addresses in place of `mac own`.
  Bindings::Key key;
  int port = -1;             // Its place in the chain's `ports`.
  bool is_own_only = false;  // Some point of its set has `mac own`.
  tap::PortAddresses guest;  // What its lapses name, if anything.
};

// Whether it is a port's that would not log a frame for a guest with this address.
bool leaves_out(const WantedPoint& wanted, const MacAddress& guest);

// The cluster has checked the ports.
std::set<MacAddress> addresses_of(const pb::Port& port);  // Its guest's.
std::vector<WantedPoint> wanted_points(const pb::Chain& chain, std::span<const Point> points, tap::Role role);

// The Ethernet addresses that any of the chain's plain points give, by the names of their interfaces.
std::map<std::string, std::set<MacAddress>> listed_guests(const pb::Chain& chain);

}  // namespace cw::kernel
