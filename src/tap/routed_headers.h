#pragma once

#include <map>

#include "tap/packed_packets.h"

namespace cw::tap {

// Keeps each RoutedHeader of one log from when a packet is named until that packet's run is closed.
class RoutedHeaders {
 public:
  void add(const RoutedHeader& header, Nanos time);

  // Those of a run's packets. Runs come in their order.
  std::vector<RoutedHeader> take_for(const PackedPackets& run);

 private:
  struct Generation {
    std::map<Envelope, RoutedHeader> headers;
    Nanos needed_until = kLongAgo;
  };

  Generation older_;
  Generation newer_;
};

}  // namespace cw::tap
