#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "captures/captured_packet.h"
#include "captures/landmarks.h"
#include "tap/records.h"

namespace cw::verify {

// Finds where the manifest's runs end in the first capture, when there is no entry.
//
// A marker names a run's last packet, but not which copy of it. The count does, as it does for the verifier,
// and leaves no packet over. Only where the count ends at another packet does the clock choose.
class RunEnds {
 public:
  static constexpr size_t kRunsAhead = 7;
  static constexpr size_t kReach = (kRunsAhead + 1) * tap::kMaxRunPackets;

  struct End {
    size_t index = 0;  // In `waiting`.
    Landmark marker;
    bool fits = false;    // The count since the last end says so.
    bool unsure = false;  // But it is a copy, and a later count fails: it may be of the next run.
  };

  // `waiting` holds the packets that have been read and not placed.
  RunEnds(const std::deque<CapturedPacket>& waiting, Nanos tolerance)
      : waiting_(waiting), tolerance_(tolerance) {}

  // The whole capture has as many packets as the manifest.
  void note_equal_totals() { totals_are_equal_ = true; }

  void add(Landmark marker) { runs_.push_back(marker); }
  void note_read(const CapturedPacket& packet) { ++copies_[packet.digested.digest]; }
  void note_placed(const CapturedPacket& packet, std::optional<Landmark> matched);

  // Whether another waiting packet is the same as this one.
  bool is_repeated(const CapturedPacket& packet) const { return copies_.at(packet.digested.digest) > 1; }

  // How many packets too many the next run has, if `marker` is its own and ends it at this index.
  ptrdiff_t surplus(const Landmark& marker, size_t index) const {
    return runs_.empty() || runs_.front().time != marker.time ? 0
                                                              : placed_ + index + 1 - runs_.front().run_count;
  }

  // The first end that is not before `frontier`. `offset`, added to the clock, gave the timeline until now.
  std::optional<End> next(Nanos frontier, std::optional<Nanos> offset);

 private:
  bool counts_go_on(ptrdiff_t end) const;
  bool has_marker(ptrdiff_t index, const Landmark& run) const;
  std::optional<ptrdiff_t> end_by_clock(const Landmark& run, ptrdiff_t start, Nanos due) const;

  const std::deque<CapturedPacket>& waiting_;
  Nanos tolerance_;
  bool totals_are_equal_ = false;
  std::deque<Landmark> runs_;  // Those after the last whose end was found.
  ptrdiff_t placed_ = 0;       // Packets since that end.
  boost::unordered_flat_map<Digest, uint32_t> copies_;
};

}  // namespace cw::verify
