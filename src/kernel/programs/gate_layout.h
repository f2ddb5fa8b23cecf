#pragma once

#include "../../timing/gate.h"
#include "layout.h"

// What a tagger's kernel program and its process agree on. Times are CLOCK_MONOTONIC, in microseconds.
namespace cw::kernel {

inline constexpr __u32 kMaxHeld = 1 << 14;  // Wire packets, of all chains together.
inline constexpr __u32 kNoSlot = kMaxSlots;
inline constexpr __s64 kNever = INT64_MAX;
inline constexpr __s64 kLongestBacklog = 20'000;
inline constexpr __s64 kLateForAlarm = 700;
inline constexpr __u32 kBellBytes = 1 << 12;

// One slot's gate. Packets of one chain on two CPUs may race for it, which can only cost its MAC a few bits.
struct SlotGate {
  timing::Gate gate;
  __s64 overtaken = 0;  // When a packet last passed while earlier ones were held. Those must not leave.
  __u64 held = 0;       // Tickets. The program adds, and the process takes away.
  __u32 max_delay = 0;
  __u32 current = 0;  // The process writes the other schedule, and then changes this.
  timing::Schedule schedules[2];
};

// A frame that must wait takes as many consecutive tickets as it has wire packets, and fills one in for each
// of its matches. Ticket n is at n % kMaxHeld.
struct Ticket {
  __s64 came = 0;
  __s64 leaves = 0;
  __u32 slot = kNoSlot;
  __u32 datagrams = 0;  // Of a train; 0 if the frame is none.
  __u32 waits = 0;      // If 0, those have gone on without the rest of the train.

  // What the frame had, and gets back.
  __u32 interface = 0;
  __u32 mark = 0;
  __u32 priority = 0;
  __u16 tc_index = 0;
  __u8 source[6] = {};
  __u8 sent = 0;

  // The frames under this ticket that have come back to their interface: all, and those that were dropped.
  __u32 returned = 0;
  __u32 refused = 0;

  // In a frame's first ticket only.
  __u32 taken = 0;
  __u32 filled = 0;
  __u32 diverted = 0;  // If 0, the hold device would not have the frame, so it has passed.
  __u64 issued = 0;    // The ticket's number + 1, once all else is written and the frame is in that device.
};

// Stands for a frame's source address while the process has the frame.
struct __attribute__((packed)) TicketLabel {
  static constexpr __u32 kAt = 6;
  static constexpr __u32 kMagic = 0x0068c302;  // A locally administered address.
  static constexpr __u16 kFence = 0xffff;      // In place of a place.

  __u32 magic = kMagic;
  __u16 place = 0;
};

struct HoldState {
  __u64 next = 0;      // The number of the next ticket.
  __u64 out = 0;       // Tickets that the process has not given back.
  __s64 due = kNever;  // When the process must next let a frame go. A program that lowers it rings the bell.
  __s64 worked = 0;    // When it last let one go.
  __s64 alarmed = 0;   // The `due` for which a program last raised the alarm.
  __u64 fences = 0;    // That have come back.
  __s64 holds_until = 0;  // No spell holds a packet from then on. A process that runs keeps putting it off.
  __u32 device = 0;       // The index of the hold device.
  __u32 mark = 0;         // On a frame between the hold device and its own interface, and on no other.
};

// A record's note, if its frame has this first ticket.
constexpr __u32 note_of(__u64 ticket) { return static_cast<__u32>(ticket) << 1 | 1; }

}  // namespace cw::kernel
