#pragma once

#include <linux/types.h>

// What shed.h and kernel::ShedShares agree on.
namespace cw::kernel {

inline constexpr __u32 kMostShares = 128;

// As in tap::ShedFilter. CPUs race for it, so it is only roughly right.
struct LevelCount {
  __u32 packets = 0;
  __u32 tag = 0;
  __u32 lead = 0;
};

// One slot's ShedShare. Only its counts change while a program may have it.
struct alignas(64) Share {
  static constexpr __u32 kMostNamed = 8;

  __u64 factors[11] = {};  // Of its packet::TagHash.
  __u32 level = 0;
  __u32 named_count = 0;
  __u32 named[kMostNamed] = {};
  alignas(64) __u64 packets = 0;  // On the wire, that it has left out.
  LevelCount counts[256];
};

}  // namespace cw::kernel
