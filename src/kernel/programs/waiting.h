#pragma once

#include "copy.h"
#include "evidence.h"

// How a CPU waits for frames that another holds, or has let go into its backlog.
//
// It spins, and so keeps its own timers and its own backlog from running. Of CPUs that would wait for each
// other for ever, one gives way: it *parks* its frame, in a queue that stays shut until those are through. A
// parked queue waits only for older queues, so the oldest can always open.
namespace cw::kernel {

// A CPU adds to another's queue only while nothing can leave that for this long, since whoever adds to a
// queue also runs it.
inline constexpr __u64 kSurelyShut = 100'000;

// A CPU that stalls is waited for, as Linux waits for one that holds a lock. A queue that has not moved for
// this long is taken for broken.
inline constexpr __u64 kLongestWait = 1'000'000'000;

// Once the queue is this late, a CPU that can give way does so, and any other looks whether it still works.
inline constexpr __u64 kLongestSpin = 1'000'000;

// TCP may send with its socket locked. The other CPU may then be spinning for that lock, and cannot say so.
inline constexpr __u64 kLongestSpinIfLocked = 100'000;
inline constexpr __u64 kLongestWaitIfLocked = 50'000'000;

// A ring of more CPUs than this, each waiting for the next, ends only by kLongestWait.
inline constexpr __u32 kLongestRing = 16;

// What it would cost a CPU that waits to give way. If it can park, that is kMayPark and its frame's share.
inline constexpr __u32 kYields = 1, kMayPark = 2, kCannotPark = kMayPark + kWholeRoom + 1;

CW_INLINE __u64 later(__u64 one, __u64 other) { return one > other ? one : other; }

// Whether the ticket has been given, and is later than `done`.
CW_INLINE bool is_after(const Queue& queue, __u32 ticket, __u32 done) {
  return ticket - done - 1 < current(queue.in) - done;
}

// Whether the frame is still held, or may be in its CPU's backlog.
CW_INLINE bool is_pending(const Queue& queue, __u32 ticket, __u64 now) {
  return is_after(queue, ticket, current(queue.cleared)) && now < current(queue.taken_until);
}

CW_INLINE bool is_pending(const Place& place, __u64 now) {
  const Queue* queue = queue_at(current(place.queue));
  return queue != nullptr && is_pending(*queue, current(place.ticket), now);
}

// Whether it is parked, and may not open yet.
CW_INLINE bool is_blocked(const Queue& queue, __u64 now) {
  return current(queue.parked) != 0 && (is_pending(queue.awaits, now) || is_pending(queue.follows, now));
}

// Whether a plug is at the queue's head, and stays there for now.
CW_INLINE bool is_surely_shut(const Queue& queue, __u64 now) {
  const __u32 gone = current(queue.plugs_out);
  if (current(queue.flushed) != 0 || current(queue.plugs_in) - gone - 1 >= kKnownPlugs) return false;
  const Plug& head = queue.plugs[gone % kKnownPlugs];
  return !is_after(queue, current(head.behind), current(queue.out)) &&
         static_cast<__s32>(current(head.due) - now - kSurelyShut) > 0;
}

// How a wait has ended.
enum Waited : __u32 { kThrough, kJoins, kGivesWay, kOvertakes, kTooLate };

struct Wait {
  HoldState* state;
  Queue* queue;
  __u32 ticket;
  __u32 cpu;
  __u32 cost;
  __u32 patience;
  __u32 has_room = 0;  // The queue has, for the frame.
  __u32 outcome = kOvertakes;
};

CW_INLINE Cpu& cpu_at(HoldState& state, __u32 cpu) { return state.cpus[cpu % kMaxCpus]; }

CW_INLINE void set_waiting(Cpu& cpu, __u32 cost) {
  __atomic_exchange_n(&cpu.waiting, cost, __ATOMIC_SEQ_CST);
}

// Returns the time. Linux ends a loop after 2^23 turns, and those must outlast kLongestWait.
CW_INLINE __u64 pause() {
#pragma unroll
  for (int reading = 0; reading < 11; ++reading) call(BPF_FUNC_ktime_get_ns);
  return read_clock();
}

extern "C" __attribute__((noinline)) int may_hold_lock(__sk_buff* frame) {
  bpf_sock* socket = frame->sk;
  return frame->ingress_ifindex == 0 && socket != nullptr &&
         call<void*>(BPF_FUNC_tcp_sock, socket) != nullptr;
}

CW_INLINE __u32 longest_wait(__sk_buff* frame) {
  return may_hold_lock(frame) != 0 ? kLongestWaitIfLocked : kLongestWait;
}

// Whether one CPU waits for another, directly or through more, and none of those can give way.
CW_INLINE bool waits_for(HoldState& state, __u32 waiter, __u32 cpu, __u64 now) {
#pragma nounroll
  for (__u32 step = 1; step < kLongestRing; ++step) {
    const Cpu& each = cpu_at(state, waiter);
    const Queue* queue =
        current(each.waiting) == kCannotPark ? queue_at(current(each.awaits.queue)) : nullptr;
    if (queue == nullptr || !is_pending(*queue, current(each.awaits.ticket), now)) return false;
    waiter = current(queue->cpu);
    if (waiter == cpu) return true;
  }
  return false;
}

// In any ring of CPUs that wait for each other, the cheapest finds that its neighbour is dearer. A blocked
// queue may be waiting for this CPU, though its owner is not. The kernel wants a name for each parameter.
static long wait_a_moment([[maybe_unused]] __u32 index, Wait* wait) {
  const Queue& queue = *wait->queue;
  const __u64 now = pause();
  const auto end = [wait](Waited outcome) __attribute__((always_inline)) {
    wait->outcome = outcome;
    return 1;
  };
  const __u32 owner = current(queue.cpu);
  if (owner == wait->cpu || !is_pending(queue, wait->ticket, now)) return end(kThrough);
  if (wait->has_room != 0 && is_surely_shut(queue, now)) return end(kJoins);
  if (now > later(current(queue.opens), current(queue.moved_at)) + wait->patience) return end(kTooLate);
  const Cpu& other = cpu_at(*wait->state, owner);
  const bool is_cheaper = wait->cost < current(other.waiting) + (wait->cpu < owner ? 1 : 0);
  if (wait->cost == kCannotPark)
    return is_cheaper && waits_for(*wait->state, owner, wait->cpu, now) ? end(kOvertakes) : 0;
  return is_cheaper || (wait->has_room == 0 && is_blocked(queue, now)) ? end(kGivesWay) : 0;
}

// Takes steps until one ends the wait. Nothing comes out of a broken queue, so that gets no patience.
template <long (*kStep)(__u32, Wait*)>
CW_INLINE void spin(Wait& wait, __u32 number) {
  const __u32 patience = wait.patience;
  if (patience > kLongestSpin) wait.patience = kLongestSpin;
  set_waiting(cpu_at(*wait.state, wait.cpu), wait.cost);
  call(BPF_FUNC_loop, 1 << 23, kStep, &wait, 0);
  if (wait.outcome == kTooLate && patience > kLongestSpin && has_its_devices(number)) {
    wait.patience = patience;
    call(BPF_FUNC_loop, 1 << 23, kStep, &wait, 0);
  }
  set_waiting(cpu_at(*wait.state, wait.cpu), 0);
}

// Waits for the frame with this ticket, unless its queue is this CPU's. To overtake it is to harm its chain.
extern "C" __attribute__((noinline)) __u32 await_frame(__u32 number, __u32 ticket, __u32 cost, __u32 patience,
                                                       __u32 has_room) {
  Wait wait{hold_state(), queue_at(number), ticket, this_cpu(), cost, patience, has_room};
  if (wait.state == nullptr || wait.queue == nullptr) return kThrough;
  cpu_at(*wait.state, wait.cpu).awaits = {number, ticket};
  spin<wait_a_moment>(wait, number);
  if (wait.outcome == kTooLate) wait.outcome = wait.cost == kCannotPark ? kOvertakes : kGivesWay;
  if (wait.outcome == kOvertakes) note_harm(wait.queue->slot, Obstacle::kOvertaken, read_clock());
  return wait.outcome;
}

// The parked queue of this CPU's that must open before this one, if there is any.
CW_INLINE Queue* parked_before(const Queue& queue) {
  Queue* earlier = queue.parked != 0 ? queue_at(queue.follows.queue) : nullptr;
  const bool is_ahead = earlier != nullptr && is_after(*earlier, queue.follows.ticket, earlier->out);
  return is_ahead && earlier->parked != 0 ? earlier : nullptr;
}

// Call it if a queue must open now. If that is parked, this CPU waits in its place.
CW_INLINE void pass_barrier(Queue& queue, __u32 patience) {
  if (queue.parked == 0) return;
  await_frame(queue.awaits.queue, queue.awaits.ticket, kCannotPark, patience, 0);
  if (parked_before(queue) != nullptr) note_harm(queue.slot, Obstacle::kOvertaken, read_clock());
  queue.parked = 0;
}

}  // namespace cw::kernel
