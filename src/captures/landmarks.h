#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "packet/sighting.h"

namespace cw::verify {

// A packet whose time on the timeline is known from an earlier point. Its key is its digest, or, where
// the manifest is all that there is, the marker of the run that it ends.
struct Landmark {
  uint64_t key = 0;
  Nanos time = 0;

  static constexpr uint64_t marker_key(uint32_t marker) { return kDigestMask + 1 + marker; }
  // Of a marker: when its run began, and how many packets that has.
  Nanos run_first = 0;
  uint32_t run_count = 0;

  // If set, it adds none. It says whether an earlier capture went on to a later copy without this one.
  std::optional<bool> skipped;

  static constexpr bool is_marker(uint64_t key) { return key > kDigestMask; }
};

// The landmarks that one capture has yet to show. The frontier is the latest that it has shown.
class Landmarks {
 public:
  struct Copies {
    uint64_t key = 0;
    std::span<const Nanos> times;  // Rising. They last until the next change.
  };

  void add(Landmark landmark);

  // find() sees only what has been indexed. While packets come in order, index_as_far_as() keeps the
  // index small enough for the cache: it stops at that digest, or after `latest`.
  void index_as_far_as(Digest digest, Nanos latest);
  void index_all();
  Copies find(Digest digest) const;

  // The copies between the last that was taken and this one. None if another is within `blur` of it, since
  // the choice was then by chance.
  std::span<const Nanos> skipped_by(Landmark landmark, Nanos blur) const;
  bool was_skipped(Landmark landmark) const { return skipped_.contains({landmark.time, landmark.key}); }

  // Removes a landmark that find() gave, and moves the frontier up to it.
  void take(Landmark landmark);

  // The latest copy of it that has been taken; kLongAgo if none has.
  Nanos last_taken(uint64_t key) const { return times_.at(key).last_taken; }

  // False only if no copy of it has been taken.
  bool may_have_taken(Digest digest) const { return taken_[digest % taken_.size()]; }

  // Moves the frontier up. Landmarks far behind it are forgotten, in time.
  void pass(Nanos time);

  Nanos frontier() const { return frontier_; }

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

  static constexpr ptrdiff_t kMostCopiesBehind = 1024;

  // One key's times. Taking one moves those before it, which are few, and not those after, which may be many.
  struct Times {
    boost::container::small_vector<Nanos, 1> all;
    size_t gone = 0;  // From the front.
    Nanos last_taken = kLongAgo;

    std::span<Nanos> kept() { return std::span(all.data(), all.size()).subspan(gone); }
    std::span<const Nanos> kept() const { return std::span(all.data(), all.size()).subspan(gone); }
  };

  void index_next();
  void sweep();

  boost::unordered_flat_map<uint64_t, Times> times_;
  std::deque<Landmark> unindexed_;
  std::deque<Nanos> digests_ahead_;
  std::deque<Nanos> markers_ahead_;
  std::set<std::pair<Nanos, uint64_t>> skipped_;  // By an earlier capture.
  std::vector<bool> taken_ = std::vector<bool>(1 << 24);
  Nanos frontier_ = kLongAgo;
  size_t adds_until_sweep_ = kMinSweepPeriod;
};

}  // namespace cw::verify
