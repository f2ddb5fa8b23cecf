#pragma once

#include <compare>
#include <string>

#include "base/result.h"
#include "chain.pb.h"

namespace cw {

// Where a tap in the kernel sees a chain's packets.
struct Point {
  enum class Direction : uint8_t { kRx, kTx };

  std::string interface;  // In the tap's own network namespace.
  Direction direction = Direction::kRx;
  uint16_t port = 0;  // The packets are VXLAN to this UDP port. With 0, every Ethernet frame is the chain's.

  auto operator<=>(const Point&) const = default;
};

// "fw0:tx", or "eth0:rx:4789".
Result<Point> parse_point(std::string_view text);
std::string format_point(const Point& point);

// Whether one packet can be at both.
inline bool overlap(const Point& a, const Point& b) {
  return a.interface == b.interface && a.direction == b.direction &&
         (a.port == b.port || a.port == 0 || b.port == 0);
}

// Whether the tap watches this chain from the kernel, and forwards nothing.
inline bool in_kernel(const pb::Tap& tap) { return !tap.points().empty(); }

}  // namespace cw
