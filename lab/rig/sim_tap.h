#pragma once

#include "base/runtime.h"
#include "tap/tap.h"

namespace cw::lab {

// A real tap on a simulated runtime, whose datagrams come and go by function call.
class SimTap final : private tap::Outlet {
 public:
  using Send = std::function<void(tap::Side, const std::string& address, Bytes datagram)>;

  SimTap(Runtime& runtime, tap::Role role, const std::string& node, Send send);

  void set_chain(const pb::Chain& chain);
  void receive(tap::Side side, Bytes datagram);
  void handle(tap::Side side, std::span<const tap::Arrival> arrivals);

  // Counts a datagram that its socket had no room for.
  void overflow(tap::Side side);

  tap::Tap& tap() { return *tap_; }

 private:
  Route route(tap::Side side, const std::string& address) override;
  uint64_t send(Route route, uint64_t order, Bytes datagram) override;

  Runtime& runtime_;
  Send send_;
  std::vector<std::pair<tap::Side, std::string>> routes_;
  std::unique_ptr<tap::Tap> tap_;
  Nanos timer_at_ = kForever;
};

}  // namespace cw::lab
