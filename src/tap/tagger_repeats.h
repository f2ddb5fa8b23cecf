#pragma once

#include <algorithm>
#include <vector>

#include "base/prefetch.h"
#include "packet/sighting.h"

namespace cw::tap {

// Notices packets that are sent again within kWindow, in memory that no flood can grow past a limit. A
// verifier may be unable to tell such copies apart, so they must not share a block with other connections'
// packets.
//
// It misses some. Each slot has the latest packet, which catches quick repeats however busy the chain is, and
// one that is kept for the whole window, which catches a slow stream once that has had its turn.
class Repeats {
 public:
  static constexpr Nanos kWindow = 3500 * kMillisecond;  // Longer than a hop may hold a packet.

  // Remembers a packet. Returns true if it had a copy.
  bool is_repeat(Digest digest, Nanos time) {
    Slot& slot = slots_[digest & (slots_.size() - 1)];
    const Seen now{.print = static_cast<uint32_t>(digest >> 24) | 1,
                   .time = static_cast<uint32_t>(time >> kTimeShift)};
    const auto is_recent = [&](Seen seen) {
      return seen.print != 0 && now.time - seen.time <= kWindow >> kTimeShift;
    };
    const auto is_copy = [&](Seen seen) { return seen.print == now.print && is_recent(seen); };
    const bool repeats = is_copy(slot.latest) || is_copy(slot.kept);
    if (repeats || !is_recent(slot.kept)) slot.kept = now;
    slot.latest = now;
    return repeats;
  }

  void prefetch(Digest digest) const { cw::prefetch(&slots_[digest & (slots_.size() - 1)]); }

  // Makes room for a pool with this many packets in a round. Call it before the first packet.
  void fit(size_t pool_packets) {
    size_t size = std::max(slots_.size(), kFewestSlots);
    while (size < kMostSlots && size < kSlotsPerPacket * pool_packets) size *= 2;
    if (size == slots_.size()) return;
    // A packet's slot is then one of its old slot's copies.
    const size_t old = std::max<size_t>(slots_.size(), 1);
    slots_.resize(size);
    for (size_t place = old; place < size; ++place) slots_[place] = slots_[place - old];
  }

 private:
  static constexpr int kTimeShift = 20;  // About a millisecond.
  static constexpr size_t kFewestSlots = 64;
  static constexpr size_t kMostSlots = 1 << 14;
  static constexpr size_t kSlotsPerPacket = 16;

  struct Seen {
    uint32_t print = 0;  // 0 if there is none.
    uint32_t time = 0;
  };

  struct Slot {
    Seen latest;
    Seen kept;
  };

  std::vector<Slot> slots_;
};

}  // namespace cw::tap
