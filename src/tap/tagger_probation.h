#pragma once

#include <algorithm>
#include <vector>

#include "base/prefetch.h"
#include "packet/sighting.h"

namespace cw::tap {

// Picks out the sustained connections among a pool's packets, in memory that no flood can grow past a limit.
//
// Each slot follows one connection, whose packets add two to its grip. Another's packet takes one off and
// gets the slot at zero. So a steady connection outlasts the one-packet ones that share its slot, and of two
// equal ones the first wins, and leaves the slot to the other.
class Probation {
 public:
  // Counts a packet. Returns true if its connection now counts as sustained, and forgets it.
  bool sustained(Tag tag, Nanos time) {
    Slot& slot = slots_[tag & (slots_.size() - 1)];
    const uint16_t now = time >> kTimeShift;
    const uint16_t age = now - slot.since;
    const bool same = slot.tag == tag;
    if (age > kMostAge || (!same && slot.grip <= 1)) {
      slot = {.tag = tag, .since = now, .packets = 1, .grip = 2};
      return false;
    }
    slot.grip = std::min(slot.grip + (same ? 2 : -1), UINT8_MAX);
    slot.packets += same && slot.packets < kLeastPackets;
    if (!same || slot.packets < kLeastPackets || age < kLeastAge) return false;
    slot = {};
    return true;
  }

  void prefetch(Tag tag) const { cw::prefetch(&slots_[tag & (slots_.size() - 1)]); }

  // Makes room for a pool with this many packets in a round. Call it before the first packet.
  void fit(size_t pool_packets) {
    size_t size = std::max(slots_.size(), kFewestSlots);
    while (size < kMostSlots && size * kPacketsPerSlot < pool_packets) size *= 4;
    if (size != slots_.size()) slots_.assign(size, {});
  }

 private:
  // Sustained means kLeastPackets within about 2 s, and still going after about 0.4 s.
  static constexpr int kTimeShift = 20;  // About a millisecond.
  static constexpr uint32_t kLeastPackets = 16;
  static constexpr uint32_t kLeastAge = 400;
  static constexpr uint32_t kMostAge = 2000;

  static constexpr size_t kFewestSlots = 64;
  static constexpr size_t kMostSlots = 1 << 14;
  static constexpr size_t kPacketsPerSlot = 4;

  struct Slot {  // Of 8 bytes, so that none spans two cache lines.
    Tag tag = 0;
    uint16_t since = 0;  // Wraps, so a slot left alone for a minute may seem young for 2 s.
    uint8_t packets = 0;
    uint8_t grip = 0;
  };

  std::vector<Slot> slots_;
};

}  // namespace cw::tap
