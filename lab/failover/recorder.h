#pragma once

#include "chain.pb.h"
#include "lab/failover/tape.h"

namespace cw::lab {

struct RecordedChain {
  pb::Chain settings;
  size_t flows = 0;
  bool tampered = false;
};

struct RecordedTraffic {
  Nanos duration = 0;
  double flow_rate = 0;  // The mean, in packets a second.
  bool uneven = false;
  double tamper = 0;  // The share of a tampered chain's packets that are hit.
  uint64_t seed = 0;
};

// Passes the chains' traffic through real taps, which they must all share, and keeps the logs. The
// firewall blocks its share of packets, and the whole path's jitter is on the last link.
Result<ServerTapes> record(const std::vector<RecordedChain>& chains, const PathSettings& path,
                           const RecordedTraffic& traffic);

}  // namespace cw::lab
