#pragma once

#include <vector>

#include "packet/segmenter.h"
#include "tap/tap.h"

namespace cw::tap {

// Holds the datagrams that a tap's driver makes out of those that it got. They last until clear().
class Cutter {
 public:
  // Appends the first `most` segments of a VXLAN datagram, whose merged frame is the segmenter's.
  void cut(const Arrival& merged, const packet::Segmenter& segmenter, std::vector<Arrival>& out,
           size_t most = SIZE_MAX);

  // An empty buffer to fill.
  std::vector<uint8_t>& make();

  void clear() { used_ = 0; }

 private:
  std::vector<uint8_t>& next_buffer();

  std::vector<std::vector<uint8_t>> made_;
  size_t used_ = 0;
};

}  // namespace cw::tap
