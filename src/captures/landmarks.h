#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "packet/sighting.h"

namespace cw::verify {

// A packet whose time on the timeline is known from an earlier point. Its key is its family, or, where
// the manifest is all that there is, the marker of the run that it ends.
struct Landmark {
  uint64_t key = 0;
  Nanos time = 0;

  static constexpr uint64_t marker_key(uint32_t marker) { return kDigestMask + 1 + marker; }
  // Of a marker: when its run began, and how many packets that has.
  Nanos run_first = 0;
  uint32_t run_count = 0;

  static constexpr bool is_marker(uint64_t key) { return key > kDigestMask; }
};

// Whether one of these rising times is within `tolerance` of `time`.
bool has_time_near(std::span<const Nanos> times, Nanos time, Nanos tolerance);

// The landmarks that one capture has yet to show. The frontier is the latest that it has surely passed.
class Landmarks {
 public:
  struct Copies {
    uint64_t key = 0;
    std::span<const Nanos> times;  // Rising. They last until the next change.
  };

  void add(Landmark landmark);

  // find() sees only what has been indexed. Indexing no more than is needed keeps the index in the cache.
  void index_until(Nanos time);
  Copies find(uint64_t family, Digest digest) const;

  // Removes a landmark that find() gave.
  void take(Landmark landmark);

  // The latest copy of it that has been taken; kLongAgo if none has, or that has been forgotten.
  Nanos last_taken(uint64_t key) const;

  // Moves the frontier up. Landmarks far behind it are forgotten, in time.
  void pass(Nanos time);

  Nanos frontier() const { return frontier_; }
  Nanos earliest() const { return earliest_; }  // These two are of all that have been added.
  Nanos latest() const { return latest_; }

  // Markers are counted apart, since the manifest is read far ahead of the captures.
  size_t digests_ahead() const { return digests_ahead_.size(); }
  size_t markers_ahead() const { return markers_ahead_.size(); }
  std::optional<Nanos> next_time() const;
  bool among_next_markers(size_t count, Nanos time) const {
    return count >= markers_ahead_.size() || time < markers_ahead_[count];
  }

 private:
  static constexpr Nanos kKeptBehind = 10 * kSecond;
  static constexpr size_t kMinSweepPeriod = 1 << 14;
  static constexpr size_t kTakenSlots = 1 << 16;

  static constexpr ptrdiff_t kMostCopiesBehind = 1024;

  // One key's times. Taking one moves those before it, which are few, and not those after, which may be many.
  struct Times {
    boost::container::small_vector<Nanos, 1> all;
    size_t gone = 0;  // From the front.

    std::span<Nanos> kept() { return std::span(all.data(), all.size()).subspan(gone); }
    std::span<const Nanos> kept() const { return std::span(all.data(), all.size()).subspan(gone); }
  };

  void index(Landmark landmark);
  void sweep();

  boost::unordered_flat_map<uint64_t, Times> times_;
  std::deque<Landmark> unindexed_;  // By rising time.
  std::deque<Nanos> digests_ahead_;
  std::deque<Nanos> markers_ahead_;
  std::vector<std::pair<uint64_t, Nanos>> taken_{kTakenSlots, {0, kLongAgo}};
  Nanos frontier_ = kLongAgo;
  Nanos earliest_ = kForever;
  Nanos latest_ = kLongAgo;
  size_t adds_until_sweep_ = kMinSweepPeriod;
};

}  // namespace cw::verify
