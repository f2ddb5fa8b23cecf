#pragma once

#include "copy.h"
#include "evidence.h"

// Whether a held frame is still on its way, and the one place where a CPU spins for it.
//
// No CPU depends on a spin: that only saves parking a frame (parking.h). So it is short, and CPUs that spin
// for each other, in one tagger or several, lose no more than its length.
namespace cw::kernel {

// A CPU spins for at most a tenth of any stretch of time, and this much more.
inline constexpr __u64 kLongestSpin = 90'000;
inline constexpr __u64 kTimeOverSpin = 10;

// A parking queue gives up what it awaits once that is so late, and the queue has been running meanwhile.
inline constexpr __u64 kLongestWait = 1'000'000'000;

CW_INLINE __u64 later(__u64 one, __u64 other) { return one > other ? one : other; }

// For counts that wrap around.
CW_INLINE bool has_reached(__u32 count, __u32 mark) { return static_cast<__s32>(count - mark) >= 0; }

CW_INLINE Cpu& own_cpu(HoldState& state) { return state.cpus[this_cpu() % kMaxCpus]; }

// Whether the ticket has been given, and is later than `done`.
CW_INLINE bool is_after(const Queue& queue, __u32 ticket, __u32 done) {
  return ticket - done - 1 < current(queue.in) - done;
}

// Whether the frame is still held, or may be in the backlog of the CPU that let it go.
CW_INLINE bool is_pending(const Queue& queue, __u32 ticket, __u64 now) {
  return is_after(queue, ticket, current(queue.cleared)) && now < current(queue.taken_until);
}

struct Spin {
  const Queue* queue;
  __u64 until;
  __u32 ticket;
};

// The kernel wants a name for each parameter.
static long spin_once([[maybe_unused]] __u32 index, Spin* spin) {
  const __u64 now = read_clock();
  return now >= spin->until || !is_pending(*spin->queue, spin->ticket, now) ? 1 : 0;
}

// Returns whether the frame is through, by the time that this CPU can spare.
extern "C" __attribute__((noinline)) int spin_for(__u32 number, __u32 ticket) {
  HoldState* state = hold_state();
  const Queue* queue = queue_at(number);
  if (state == nullptr || queue == nullptr) return 1;
  Cpu& cpu = own_cpu(*state);
  const __u64 began = read_clock();
  const __u64 from = later(cpu.spun_until, began - kTimeOverSpin * kLongestSpin);
  Spin spin{queue, began + (began - from) / kTimeOverSpin, ticket};
  call(BPF_FUNC_loop, 1 << 16, spin_once, &spin, 0);
  const __u64 now = read_clock();
  cpu.spun_until = now < spin.until ? from + kTimeOverSpin * (now - began) : began;
  return is_pending(*queue, ticket, now) ? 0 : 1;
}

// Whether a frame that this CPU lets go on, or adds to a spell's queue of its own, could pass that one.
// If that one is about to be through, it spins first.
extern "C" __attribute__((noinline)) int could_overtake(__u32 number, __u32 ticket) {
  const Queue* queue = queue_at(number);
  const __u64 now = read_clock();
  if (queue == nullptr || !is_pending(*queue, ticket, now)) return 0;
  // A parking queue changes its CPU before it lets a frame go, so that is read last.
  const bool has_left = !is_after(*queue, ticket, current(queue->out));
  if (current(queue->cpu) == this_cpu()) return is_for_parking(number) && !has_left ? 1 : 0;
  const bool is_near = is_for_parking(number)
                           ? has_left || has_reached(current(queue->parking.opened), ticket)
                           : now >= current(queue->opens);
  return is_near && spin_for(number, ticket) != 0 ? 0 : 1;
}

}  // namespace cw::kernel
