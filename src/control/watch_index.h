#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "base/verdict.h"
#include "control/places.h"

namespace cw::control {

// Finds the chains that watch at a place, without parsing the points of a tap's other chains. It keeps only
// hashes of names, so the caller must check what it gets.
class WatchIndex {
 public:
  void add(const pb::Chain& chain);
  void remove(const pb::Chain& chain);  // As it was added.

  // Adds to `found` every chain with a place that may have this one's frames.
  void find_rivals(const Place& place, std::set<ChainId>& found) const;

 private:
  struct Watcher {
    uint32_t tunnel = 0;  // 0 if it is plain.
    ChainId chain = 0;
    Slice slice;
  };

  boost::unordered_flat_map<size_t, std::vector<Watcher>> by_hook_;
};

}  // namespace cw::control
