#pragma once

#include "layout.h"

// What shortcut.h and kernel::Shortcuts agree on.
namespace cw::kernel {

// Names a Tally in each CPU's Lane: the low bit is which, and the rest is the key of CPU 0's.
using TallyNumber = __u32;
inline constexpr TallyNumber kNoTally = ~0U;
inline constexpr __u32 kTallyRows = 128;  // The map has so many Lanes for each CPU. The ring uses the first.

// A copy of an entry of the map of points.
struct alignas(32) Shortcut {
  __u32 version = 0;  // Odd while it is being changed.
  PointKey key;
  __u16 slot = 0;
  __u16 point = 0;
  TallyNumber tally = 0;  // Its hook's.
  __u64 vxlan = 0;
};

inline constexpr __u32 kMostShortcuts = 1 << 13;

// Or else the other of that pair. Consecutive VNIs are in consecutive pairs.
__attribute__((always_inline)) constexpr __u32 place_of(const PointKey& key, __u32 mask) {
  return (2 * key.vni + ((hook_key(key.interface, key.sent != 0) + key.port) * 0x9e3779b1 >> 16)) & mask &
         (kMostShortcuts - 1);
}

// All else that a shortcut needs. The places are as in OffloadFields, but count from `start`.
struct Signs {
  static constexpr __u32 kWindow = 128;  // Bytes of the kernel's frame.
  enum Flags : __u8 { kOpenForRx = 1, kOpenForTx = 2, kHasPlainPoints = 4 };

  __u16 mask = 0;  // The table is no longer than it must be, so that a small one shares this page.
  __u8 flags = 0;
  __u8 start = 0;
  __u8 summed = 0;
  __u8 summed_shift = 0;
  __u8 crc = 0;
  __u8 crc_mask = 0;
  __u8 paged_size = 0;
  __u8 checksum_start = 0;
  __u8 checksum_offset = 0;
  __u8 head = 0;
  __u8 data = 0;
  __u8 end = 0;
  __u8 sharing = 0;  // As it is there.
};

// The value of the map `shared`.
struct SharedPages {
  Shared state;
  Signs signs;
  Shortcut shortcuts[kMostShortcuts];
};

}  // namespace cw::kernel
