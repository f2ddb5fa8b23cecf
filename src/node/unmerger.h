#pragma once

#include <boost/circular_buffer.hpp>
#include <vector>

#include "tap/cutter.h"

namespace cw::node {

// With its default offloads, a kernel VXLAN device on a virtual link sends many TCP segments as one frame,
// for a network card to cut. A socket gets that frame whole, and is not told the segments' size. This cuts it
// as the card would. It touches only frames whose checksum was left to the card too.
class Unmerger {
 public:
  // Remembers the TCP segments on their way to a function, so that what it merges is cut into the same ones
  // again.
  void note(std::span<const tap::Arrival> arrivals);

  // Replaces each merged frame by its segments, which last until the next call.
  void cut(std::vector<tap::Arrival>& arrivals);

 private:
  struct Segment {
    uint64_t numbers = 0;
    size_t payload = 0;
  };

  size_t segment_size(Bytes datagram) const;  // 0 if it is not merged.

  boost::circular_buffer<Segment> noted_{16384};
  std::vector<tap::Arrival> result_;
  tap::Cutter cutter_;
};

}  // namespace cw::node
