#include "tapd/function_link.h"

#include <algorithm>

namespace cw::node {
namespace {

// A function that is started again may get a new interface, and its first packet there must pass. Forged
// packets must not keep the witness busy with look-ups.
constexpr Nanos kLookUpGap = 10 * kMillisecond;

constexpr int kChangesOfADevice = 8;  // Of the source port.

}  // namespace

bool FunctionLink::admits(const io::Endpoint& function, const io::Origin& origin, Nanos now) {
  if (function != function_) {
    *this = {};
    function_ = function;
  }
  if (!origin.source.same_host(function)) return false;
  if (!leads_to_function(origin.interface) && now >= next_look_up_) {
    route_ = io::find_route(function);
    next_look_up_ = now + kLookUpGap;
  }
  if (!leads_to_function(origin.interface)) return false;
  return !route_->local || may_use(origin.source.port(), now);
}

bool FunctionLink::may_use(uint16_t port, Nanos now) {
  if (uses_any_port_ || port == last_port_) return true;
  if (last_port_ != function_.port()) {
    last_port_ = port;
    uses_any_port_ = ++port_changes_ >= kChangesOfADevice;
    return true;
  }
  if (now >= next_port_look_up_) {
    uses_any_port_ = io::is_tunnel_port(function_);
    next_port_look_up_ = now + kLookUpGap;
  }
  return uses_any_port_;
}

// The kernel takes no packet from outside that claims a loopback address, or any IPv4 address of this host.
bool FunctionLink::leads_to_function(int interface) const {
  return route_ && (route_->local || route_->interface == interface);
}

}  // namespace cw::node
