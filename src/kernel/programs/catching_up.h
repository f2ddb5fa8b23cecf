#pragma once

#include "passage.h"

// How fast a parking queue lets its frames go, and how it comes to be empty.
//
// It sends on one CPU at a time, but its connections may come on many. So a queue that falls *behind*, until
// it is empty or stands for a spell, takes only three frames for each four that it lets go, and other CPUs
// wait with theirs as they would for a lock. A chain that makes them wait much begins no spell for a while,
// and one that keeps doing so is distrusted. A queue that gains nothing even so is shut until it is empty.
namespace cw::kernel {

// A CPU waits so long with one frame at most, and only while frames keep leaving.
inline constexpr __u64 kLongestTurn = 1'000'000;
inline constexpr __u64 kLongestLull = 4'000'000;

// All CPUs together may wait for a chain a tenth of any stretch of time, and this much more. Past that it has
// *overdrawn*, and its gate rests until it has earned as much again.
inline constexpr __u64 kSpareWait = 4'000'000;
inline constexpr __u64 kRestForWaits = kTimeOverSpin * kSpareWait;

// So many frames may join a queue that is behind before any has to wait.
inline constexpr __u32 kFramesOnCredit = 40;

// Pacing ends this many times `max_delay` after the spell: the flow fills its shaper, or does not pass it.
inline constexpr __u64 kDelaysOfPacing = 8;

// Whether all that it has let go is through.
CW_INLINE bool is_settled(const Parking& parking) {
  return has_reached(current(parking.fenced), current(parking.let_go));
}

CW_INLINE __u64 time_for(const Room& room, __u64 bytes) { return bytes * room.kib_time / 1024; }

// The frame has left one of the queues. No more can wait in a shaper than twice the room.
CW_INLINE void count_for_shaper(__sk_buff* frame, HoldState& state) {
  const Room& room = state.room;
  if (room.kib_time == 0) return;
  const __u64 now = read_clock();
  const __u32 packets = wire_packets(frame, {.size = frame->len});
  const __u64 until = later(state.paced_until, now) + time_for(room, shaped_bytes(frame, packets, room));
  const __u64 latest = now + 2 * time_for(room, room.bytes);
  state.paced_until = until < latest ? until : latest;
}

// For a barrier that awaits nothing else, and joined the queue at a time with these low bits. Returns 1 if it
// must stay for a shaper to make room, which keeps no frame past its `max_delay`.
extern "C" __attribute__((noinline)) int pace(__u32 number, __u32 joined_at) {
  const HoldState* state = hold_state();
  Queue* queue = queue_at(number);
  const SlotGate* gate = queue != nullptr ? gate_at(queue->slot) : nullptr;
  if (state == nullptr || gate == nullptr) return 0;
  Parking& parking = queue->parking;
  const __u64 now = parking.polled_at;
  const __u64 delay = __u64{gate->max_delay} * 1000;
  const __u64 free_at = later(current(queue->opens), current(queue->taken_at));
  const __u32 in = current(queue->in);
  const Room& room = state->room;
  const bool is_overdue = now > free_at + delay * (room.kib_time != 0 ? kDelaysOfPacing : 1);
  if (parking.is_behind == 0 && (is_overdue || in - parking.left >= kMostPackets)) {
    parking.in_before = in;
    parking.left_before = parking.left;
    parking.is_behind = 1;
  }
  const bool may_wait = !is_overdue && in != parking.let_go && static_cast<__u32>(now) - joined_at < delay;
  return may_wait && state->paced_until > now + time_for(room, room.bytes) / 2 ? 1 : 0;
}

// The CPU that has the queue's last batch must go on, then the one that has its timer, and all in a stall.
CW_INLINE bool must_wait_its_turn(const Queue& queue, __u64 now) {
  const Parking& parking = queue.parking;
  const __u32 next_to_work = is_settled(parking) ? current(parking.polled_by) : current(queue.cpu);
  const __u32 joined = current(queue.in) - current(parking.in_before);
  return current(parking.is_behind) != 0 && current(queue.in) != current(queue.cleared) &&
         joined > kFramesOnCredit + (current(parking.left) - current(parking.left_before)) * 3 / 4 &&
         now < current(queue.moved_at) + kLongestLull && next_to_work != this_cpu();
}

// The kernel wants a name for each parameter.
static long await_turn([[maybe_unused]] __u32 index, Spin* spin) {
  const __u64 now = read_clock();
  return now < spin->until && must_wait_its_turn(*spin->queue, now) ? 0 : 1;
}

// One stall of the CPU that lets the frames go overdraws too. So it takes a run, each within kLeastDistrust
// of the chain's last chance, to show that it comes too fast.
CW_INLINE void note_overdraft(SlotGate& gate, __u32 slot, __u64 now) {
  if (now > later(gate.overdrawn_at, gate.distrusted_until) + kLeastDistrust) gate.overdrafts = 0;
  if (now > gate.overdrawn_at + kRestForWaits) ++gate.overdrafts;
  gate.waited_until = gate.overdrawn_at = now;
  gate.rests_until = later(gate.rests_until, now + kRestForWaits);
  if (gate.overdrafts >= kRunOfFailures) note_harm(slot, Obstacle::kSpread, now);
}

// For a frame whose connection's last is in that queue. Returns whether it has waited.
extern "C" __attribute__((noinline)) int wait_its_turn(__u32 number, __u32 slot) {
  Queue* queue = queue_at(number);
  SlotGate* gate = gate_at(slot);
  if (queue == nullptr || gate == nullptr || queue->parking.is_behind == 0 || queue->parking.is_shut != 0)
    return 0;
  const __u64 began = read_clock();
  if (!must_wait_its_turn(*queue, began)) return 0;
  Spin spin{queue, began + kLongestTurn, 0};
  call(BPF_FUNC_loop, 1 << 20, await_turn, &spin, 0);
  const __u64 now = read_clock();
  gate->waited_until = later(gate->waited_until, now - kRestForWaits) + kTimeOverSpin * (now - began);
  if (gate->waited_until > now) note_overdraft(*gate, slot, now);
  return 1;
}

// Whether the queue takes the frame. Once it has refused one, all its frames are overtaken anyway.
CW_INLINE bool has_room_for(Queue& queue, const Passage& passage) {
  Parking& parking = queue.parking;
  if (current(queue.in) == current(queue.cleared)) parking.is_behind = parking.is_shut = 0;
  if (parking.is_shut != 0) return false;
  const bool is_full = current(queue.packets) >= kMostParked;
  if (!is_full && (parking.is_behind == 0 || current(queue.in) - parking.in_before < 4 * kMostParked))
    return true;
  parking.is_shut = 1;
  if (is_full)
    note_overtaking(passage.slot, Overtaking::kFull);
  else
    note_overtaking(passage.slot, Overtaking::kNeverEmpty);
  return false;
}

}  // namespace cw::kernel
