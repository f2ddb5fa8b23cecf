#pragma once

#include "../../timing/gate.h"
#include "layout.h"

// What a tagger's kernel program and its process agree on. Times are CLOCK_BOOTTIME, in microseconds.
namespace cw::kernel {

inline constexpr __u32 kMaxHeld = 1 << 15;   // Tickets, of all chains together.
inline constexpr __u32 kNoSlot = kMaxSlots;  // Its gate keeps the order of datagrams that are no chain's.
inline constexpr __u32 kGates = kMaxSlots + 1;
inline constexpr __s64 kNever = INT64_MAX;
inline constexpr __s64 kLateForAlarm = 700;
inline constexpr __s64 kLongestStall = 1'000'000;  // Past `max_delay`. A later process counts as paused.
inline constexpr __u32 kBellBytes = 1 << 12;
inline constexpr __u64 kBytesPerNanosecond = 2;  // What a frame's size adds to the process's work.

// A qdisc charges by the frame. So the brake has a queue for each slot and `weight`, which charges a frame as
// 2 ^ `weight` packets.
inline constexpr __u32 kBrakeQueues = 1 << 16;
inline constexpr __u32 kBrakeWeights = 8;  // A socket's longest train has 128 packets.
inline constexpr __u32 kBrakedSlots = kBrakeQueues / kBrakeWeights;  // A qdisc has no classes for more.
constexpr __u32 brake_queue(__u32 slot, __u32 weight) {
  return kBrakeQueues | (slot * kBrakeWeights + weight);
}

// One slot's gate. Packets of one chain on two CPUs may race for it, which can only cost its MAC a few bits.
struct SlotGate {
  timing::Gate gate;
  __u64 held = 0;  // Wire packets. The program adds, and the process takes away.

  // Rises when a packet passes held ones. Those of an earlier era must not leave.
  __u64 era = 0;
  __u64 fence = 0;  // Until this one is back, a frame that has left could still be overtaken.

  __u64 busy_until = 0;   // In nanoseconds: when the process would be done, had it had every frame so far.
  __s64 rests_until = 0;  // No spell holds a packet before this.
  __u32 overrun = 0;      // More is held than there is room for, so packets pass until none is.
  __u32 surging = 0;      // The line has been long since it was last empty.

  __u32 max_delay = 0;
  __u32 current = 0;  // The process writes the other schedule, and then changes this.
  timing::Schedule schedules[2];
};

// What the kernel keeps beside a frame, and gives it back.
struct Origin {
  enum Hash : __u8 {
    kNoHash,     // Or none that the kernel would use.
    kWorkedOut,  // From the frame's headers.
    kGivenHash,  // By a socket or a card.
  };

  __u32 interface = 0;
  __u32 mark = 0;
  __u32 priority = 0;
  __u32 hash = 0;
  __u16 tc_index = 0;
  __u16 queue = 0;
  __u8 source[6] = {};
  __u8 sent = 0;
  __u8 type = 0;  // As in PACKET_HOST.
  Hash hash_kind = kNoHash;
  __u8 checked = 0;  // As for a Record.
};

// A frame that must wait takes consecutive tickets, at least one for each wire packet. It fills one in for
// each of its matches. Ticket n is at n % kMaxHeld.
struct Ticket {
  __s64 came = 0;
  __s64 leaves = 0;
  __u64 era = 0;
  __u32 slot = kNoSlot;
  __u32 packets = 0;

  // In a frame's first ticket only.
  __u64 issued = 0;  // The ticket's number + 1, once all else is written and the frame is in the hold device.
  __u32 taken = 0;
  __u32 filled = 0;
  __u32 diverted = 0;  // If 0, that device would not have the frame, so it has passed.
  __u32 cleared = 0;   // What had passed before it on its CPU is out of that CPU's backlog.
  __u32 brakes = 0;    // The frame then goes to the brake.
  Origin origin;       // The process copies it to each label.

  // In a label: the first of the tickets whose parts the process writes back as one.
  __u64 number = 0;
  __u64 fence = 0;     // The one that follows them.
  __u32 parts = 0;     // 0 once the process has given them up.
  __u32 returned = 0;  // Frames that have come back to their interface: all,
  __u32 refused = 0;   // and those that were dropped there.
};

// Stands for a frame's source address while the process has the frame.
struct __attribute__((packed)) TicketLabel {
  static constexpr __u32 kAt = 6;
  static constexpr __u16 kHeld = 0xc302;  // Locally administered addresses begin so.
  static constexpr __u16 kFence = 0xc306;
  static constexpr __u16 kSweep = 0xc30a;

  __u16 kind = kHeld;
  __u32 place = 0;  // A fence has none. Its number follows its Ethernet header.
};

// A `pollfd`, on which a thread of the process sleeps. A stop, a freeze or a kill breaks that sleep off, and
// the kernel then clears `awake`. Mere lateness does not.
struct PauseFlag {
  int fd = -1;
  short events = 0;
  short awake = 0;
};

struct HoldState {
  __u64 next = 0;      // The number of the next ticket.
  __u64 out = 0;       // Tickets that the process has not given back.
  __s64 due = kNever;  // When the process must next let a frame go. A program that lowers it rings the bell.
  __s64 worked = 0;    // When it last let one go.
  __s64 alarmed = 0;   // The `due` for which a program last raised the alarm.
  __u64 fence = 0;     // The number of the last that has come back.
  __s64 holds_until = 0;  // No spell holds a packet from then on. A process that runs keeps putting it off.
  __u64 socket = 0;       // The cookie of the hold device's, which owns what is written to it.
  __u32 uncut = 0;        // The Record flags of the merged frames that it takes whole.
  __u32 pace = 0;         // The nanoseconds that the process needs for a small frame.
  PauseFlag process;
};

// A record's note, if its frame has this first ticket.
constexpr __u32 note_of(__u64 ticket) { return static_cast<__u32>(ticket) << 1 | 1; }

}  // namespace cw::kernel
