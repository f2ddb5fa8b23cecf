#pragma once

#include <bit>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "verify/recover/trace.h"

namespace cw::recover {

// Flags the packets that closely follow an identical one. Under their runs' bounds a stream of those would
// never seem to leave a hop, so their runs are fetched for each packet's own time.
//
// It overlooks about one in eight, which only puts off a stream's vouching by a run.
class Repeats {
 public:
  // Copies further apart are in runs whose bounds do not meet.
  static constexpr Nanos kWindow = 600 * kMillisecond;

  // Call it before a run's packets.
  void expect(size_t count) {
    const size_t wanted = std::bit_ceil(std::max<size_t>(kSlotsForAPacket * count, kFewestSlots));
    if (wanted <= slots_.size()) return;
    std::vector<Slot> old = std::exchange(slots_, std::vector<Slot>(wanted));
    for (const Slot& slot : old) {
      if (slot.digest != 0) slots_[slot.digest & (wanted - 1)] = slot;
    }
  }

  void prefetch_slot(uint64_t digest) const { prefetch(&slots_[digest & (slots_.size() - 1)]); }

  void note(Trace& trace, Nanos time) {
    const Slot now{static_cast<uint32_t>(trace.digest), static_cast<uint32_t>(time >> kTimeShift)};
    const Slot last = std::exchange(slots_[now.digest & (slots_.size() - 1)], now);
    if (last.digest == now.digest && now.time - last.time <= kWindow >> kTimeShift)
      trace.flags |= Trace::kRepeat;
  }

  size_t bytes() const { return slots_.size() * sizeof(Slot); }

 private:
  static constexpr size_t kSlotsForAPacket = 8;
  static constexpr size_t kFewestSlots = 32;
  static constexpr int kTimeShift = 20;

  struct Slot {
    uint32_t digest = 0;
    uint32_t time = 0;
  };

  std::vector<Slot> slots_;
};

}  // namespace cw::recover
