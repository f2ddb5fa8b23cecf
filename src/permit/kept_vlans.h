#pragma once

#include "packet/parser.h"
#include "permit/recent_table.h"

namespace cw::packet {

// A frame leaves a function in the VLANs in which it entered. With `retag` the function may choose others,
// and must go on as it began. A router may choose for each connection. A bridge keeps the link addresses, and
// may choose for each pair of those.
//
// A route may change, so a frame that breaks this is in doubt, and no finding.
class KeptVlans {
 public:
  static constexpr Nanos kMemory = 25 * kSecond;  // After the last frame that went that way.

  // Where a frame is on its link.
  struct Place {
    static Place of(Bytes frame, const Parsed& outermost);
    bool operator==(const Place&) const = default;

    Vlans vlans{};
    uint32_t addresses = 0;  // A hash.
  };

  // Whether a frame that entered at one of these may leave so, in this connection. Only a sole one teaches.
  bool admit(std::span<const Place> entries, const Place& left, uint64_t connection, bool may_retag,
             Nanos time);

 private:
  struct Choice {
    Vlans vlans{};
    Nanos used = 0;
  };

  RecentTable<Choice> choices_{kMemory};
};

}  // namespace cw::packet
