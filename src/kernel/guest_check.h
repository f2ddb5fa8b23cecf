#pragma once

#include "base/point.h"
#include "packet/bytes.h"
#include "tap/port_addresses.h"

namespace cw::kernel {

// Compares each frame at a port with its row. A tap device cannot show whose it is as surely as a veth, and
// no interface shows every address that its guest uses. But a frame's sender at `rx`, or its receiver at
// `tx`, does.
struct GuestCheck {
  enum class Doubt : uint8_t {
    kNone,
    kAlike,  // The interface shows only the last five bytes of its guest's address.
    kAny,    // It shows nothing of that.
  };

  enum class Sign : uint8_t {
    kOwn,
    kNone,      // It shows nothing, as one for a group.
    kUnlisted,  // Its guest sends from an address for which an exit takes no frame.
    kStrangers,
  };

  tap::PortAddresses guest;  // The row's addresses, if the point is a port's.
  Point::Direction direction = Point::Direction::kRx;
  Doubt doubt = Doubt::kNone;
  bool needs_listing = false;  // The chain's exits take frames only for listed addresses.

  bool leaves_out_others = false;  // The point takes only frames for listed addresses.

  bool is_needed() const { return doubt != Doubt::kNone || needs_listing; }

  // `frame` has an Ethernet header.
  MacAddress address_in(Bytes frame) const {
    return packet::load<MacAddress>(&frame[direction == Point::Direction::kRx ? sizeof(MacAddress) : 0]);
  }

  Sign sign_of(const MacAddress& address) const {
    const auto agrees_from = [&](size_t first) {
      return std::ranges::any_of(guest.addresses, [&](const MacAddress& own) {
        return __builtin_memcmp(&own[first], &address[first], own.size() - first) == 0;
      });
    };
    if (agrees_from(0)) return Sign::kOwn;
    if ((address[0] & 1) != 0 || address == MacAddress() || leaves_out_others) return Sign::kNone;
    if (doubt == Doubt::kAny || (doubt == Doubt::kAlike && agrees_from(1))) return Sign::kStrangers;
    return needs_listing ? Sign::kUnlisted : Sign::kNone;
  }
};

}  // namespace cw::kernel
