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
// A marker names a run's last packet, but not which copy of it. Two things do: the run's count, unless
// packets are missing or extra, and its time, unless the clock stepped or the path stalled. Where they
// disagree, the reading wins that needs the fewest such events over the next few runs. See
// journal/capture-clocks.md.
class RunEnds {
 public:
  static constexpr size_t kRunsAhead = 7;
  static constexpr size_t kReach = (kRunsAhead + 1) * tap::kMaxRunPackets;

  struct End {
    size_t index = 0;  // In `waiting`.
    Landmark marker;
    bool fits = false;  // Count and time agree on it, or the next few runs need only one event.
  };

  // `waiting` holds the packets that have been read and not placed.
  RunEnds(const std::deque<CapturedPacket>& waiting, Nanos tolerance)
      : waiting_(waiting), tolerance_(tolerance) {}

  void add(Landmark marker) { runs_.push_back(marker); }
  void note_read(const CapturedPacket& packet) { ++copies_[packet.digested.digest]; }
  void note_placed(const CapturedPacket& packet, std::optional<Landmark> matched);

  // Whether another waiting packet is the same as this one.
  bool is_repeated(const CapturedPacket& packet) const { return copies_.at(packet.digested.digest) > 1; }

  // The first end that is not before `frontier`. `offset`, added to the clock, gave the timeline until now.
  std::optional<End> next(Nanos frontier, std::optional<Nanos> offset);

 private:
  // What is taken to hold as a run begins.
  struct Start {
    size_t run = 0;       // In `runs_`.
    ptrdiff_t index = 0;  // Of its first packet.
    Nanos offset = 0;
  };

  struct Reading {
    int cost = 0;
    std::optional<End> first;
  };

  bool has_marker(ptrdiff_t index, const Landmark& run) const;
  std::optional<ptrdiff_t> end_by_clock(const Start& start) const;
  Reading read(const Start& start) const;

  const std::deque<CapturedPacket>& waiting_;
  Nanos tolerance_;
  std::deque<Landmark> runs_;  // Those after the last whose end was found.
  ptrdiff_t placed_ = 0;       // Packets since that end.
  boost::unordered_flat_map<Digest, uint32_t> copies_;
};

}  // namespace cw::verify
