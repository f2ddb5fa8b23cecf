#pragma once

#include <string>
#include <vector>

#include "lab/check/tally.h"
#include "lab/live/follower.h"

namespace cw::lab {

// A time in which no group had a majority of its replicas running.
struct Outage {
  Nanos from = 0;
  Nanos to = kForever;
};

// All that any reader was shown of one chain's list, and the checks that need no packets: every reader sees
// the same list with no gap, nothing in it changes or goes, and what was called complete was so. It does no
// I/O, and keeps 8 bytes a verdict.
class ShownList {
 public:
  // One pass through the list from its start, by one reader.
  struct Pass {
    uint64_t next = 0;
    Nanos complete_through = kLongAgo;  // It was told that no block older than this was still to come.
  };

  // `outages` and `tally` must outlive the list.
  ShownList(std::string chain, const std::vector<Outage>& outages, Tally& tally)
      : chain_(std::move(chain)), outages_(outages), tally_(tally) {}

  // Returns whether this is the first time that anyone was shown the verdict.
  bool show(Pass& pass, const Heard& heard);

  // A pass was told that it had reached the end. It asked when `size_before` verdicts had been shown.
  void end_reached(const Pass& pass, uint64_t size_before);

  uint64_t size() const { return digests_.size(); }

 private:
  void violation(const std::string& name, const Heard& heard, const std::string& why);

  std::string chain_;
  const std::vector<Outage>& outages_;
  Tally& tally_;
  std::vector<uint64_t> digests_;
};

}  // namespace cw::lab
