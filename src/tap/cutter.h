#pragma once

#include <vector>

#include "packet/segmenter.h"
#include "tap/tap.h"

namespace cw::tap {

// Holds the datagrams that a tap's driver makes out of those that it got. They last until clear().
class Cutter {
 public:
  // Appends the segments of the merged frame in a VXLAN datagram, as packet::Segmenter cuts them. False if
  // that frame cannot be cut.
  bool cut(const Arrival& merged, size_t segment_size, packet::Segmenter::Layer layer,
           std::vector<Arrival>& out);

  // An empty buffer to fill.
  std::vector<uint8_t>& make();

  void clear() { used_ = 0; }

 private:
  std::vector<std::vector<uint8_t>> made_;
  size_t used_ = 0;
  std::vector<uint8_t> scratch_;
};

}  // namespace cw::tap
