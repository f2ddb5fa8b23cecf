#pragma once

#include <linux/types.h>

// What belt.bpf.cc and the lab agree on.
namespace cw::lab::belt {

inline constexpr __u32 kMostThreads = 128;
inline constexpr __u32 kBatch = 64;  // Frames. Linux lets a CPU's backlog hold 1,000.
inline constexpr __u32 kLongestFrame = 1528;

// A frame's UDP source port is this plus the number of its destination. Sockets' own ports are higher.
inline constexpr __u32 kFirstPort = 8192;
inline constexpr __u32 kMostDestinations = 16384;

struct Frame {
  __u32 interface;
  __u32 size;
  __u8 bytes[kLongestFrame];
};

// One thread's, for one namespace. Its frames begin at its number times kBatch.
struct Batch {
  alignas(64) __u32 count;
  __u32 sent;

  // Linux may leave a batch in its CPU's backlog, and move the thread to another. So a *trailer* follows each
  // batch that must stay in order, and until that is through no other CPU sends the next.
  __u32 keeps_order;
  __u32 cpu;
  __u32 trailers_sent;
  __u32 trailers_through;
};

inline constexpr __u32 kTooSoon = ~0U;  // As `sent`.

struct Destination {
  __u32 thread;
  __u32 lost;  // For want of room in that thread's ring.
};

// The start of a record in a ring. The datagram follows.
struct Arrival {
  __u64 time;  // On CLOCK_BOOTTIME.
  __u32 destination;
  __u32 size;
};

}  // namespace cw::lab::belt
