#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "verify/captures/captured_packet.h"
#include "verify/captures/dissection.h"

namespace cw::verify {

// The parts of a frame that no digest covers, but for its checksums. A function may change them freely.
struct Uncovered {
  enum Field : uint8_t {
    kTtl,
    kTunnelTtl,
    kDscp,
    kEcn,
    kTunnelClass,
    kVlans,
    kAddresses,
    kHeaders,
    kPadding,
    kTrailer,
    kFields
  };

  // Unless it is `whole`, the frame is compared with one of another length.
  static Uncovered of(const Dissected& frame, bool whole);

  std::array<std::optional<uint32_t>, kFields> values;  // Of the fields that it has.

  bool operator==(const Uncovered&) const = default;
};

// What each link does to those parts. An honest one changes them too, so no change is a finding. But one that
// is not the link's habit keeps its block from being clean.
class LinkHabits {
 public:
  // Counts a packet at the two ends of a link, and adds what differs to `changes`.
  void note(size_t link, Tag tag, const Uncovered& before, const Uncovered& after,
            std::vector<LinkChange>& changes);

  // Whether it befell nearly all like packets of its connection, and many and a tenth of the link's.
  bool is_habit(const LinkChange& change) const;

 private:
  using Counts = boost::unordered_flat_map<uint64_t, uint64_t>;

  Counts on_links_;
  Counts in_connections_;  // It begins anew when it is full.
};

}  // namespace cw::verify
