#pragma once

#include <boost/container/static_vector.hpp>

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

    uint64_t vlans = 0;      // 0 with none. Place::of() leaves the upper half for those inside a tunnel.
    uint32_t addresses = 0;  // A hash.
  };

  struct Leaving {
    Place place;
    uint64_t connection = 0;
    bool may_retag = false;
    Nanos time = 0;
  };

  enum class Fit : uint8_t { kBreaks, kNew, kKnown };

  // Whether a frame that entered there may leave so.
  Fit fit(const Place& entry, const Leaving& left) const;

  // The same for one that surely entered there, which teaches the function's choice.
  bool admit(const Place& entry, const Leaving& left);

  void keep(auto& snapshot) { snapshot(choices_); }

 private:
  struct Choice {
    uint64_t vlans = 0;
    Nanos used = 0;
  };

  using Keys = boost::container::static_vector<uint64_t, 2>;
  static Keys keys_of(const Place& entry, const Leaving& left);

  RecentTable<Choice> choices_{kMemory};
};

}  // namespace cw::packet
