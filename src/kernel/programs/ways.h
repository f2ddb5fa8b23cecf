#pragma once

#include "plugs.h"

// Another's filter on one of the tagger's devices may keep the tagger's own from running, and nothing need
// tell of it. So *probes* go the ways of barriers and of fences, and no spell begins unless they come back.
namespace cw::kernel {

// A barrier that is overdue sends one this often. A CPU that stands still keeps only the one that it has.
inline constexpr __u64 kProbeEvery = 4'000'000;

// The last probe of the fences' way may still be going round.
CW_INLINE bool is_proven(const HoldState& state) { return state.is_unproven == 0 && state.unanswered <= 1; }

CW_INLINE bool loses_fences(const Parking& parking) { return current(parking.unanswered) >= kRunOfFailures; }

struct Probing {
  __sk_buff* frame;
  __u32 sent;
  __u32 failures;
};

// An idle queue lets a probe go within the call. A busy one's barriers are seen anyway.
static long probe_parking(__u32 index, Probing* probing) {
  HoldState* state = hold_state();
  const __u32 number = parking_number(probing->sent != 0, index);
  const Queue* queue = queue_at(number);
  if (state == nullptr || queue == nullptr) return 1;
  if (current(queue->parking.barriers) > 0 && read_clock() < current(queue->parking.polled_at) + kLongestWait)
    return 0;
  const Cpu& cpu = own_cpu(*state);
  const __u32 before = current(cpu.probes);
  put_label(probing->frame, *state, {Label::kProbe, number});
  send_to_parking(probing->frame, number);
  if (current(cpu.probes) == before) ++probing->failures;
  return 0;
}

// With a frame of the process's. Returns the parking queues that have failed.
CW_INLINE int probe_ways(__sk_buff* frame) {
  HoldState* state = hold_state();
  if (state == nullptr) return 1;
  Probing probing{frame, 0, 0};
  call(BPF_FUNC_loop, current(state->parking[0].made), probe_parking, &probing, 0);
  probing.sent = 1;
  call(BPF_FUNC_loop, current(state->parking[1].made), probe_parking, &probing, 0);
  put_label(frame, *state, {Label::kProbe, kNoQueue});
  __sync_fetch_and_add(&state->unanswered, 1);
  send_round(frame);
  return static_cast<int>(probing.failures);
}

// It tells a fence that is late, as its CPU stands still, from one that will never come.
extern "C" __attribute__((noinline)) int probe_for_barrier(__sk_buff* barrier, __u32 number) {
  HoldState* state = hold_state();
  Queue* queue = queue_at(number);
  if (state == nullptr || queue == nullptr) return 0;
  Parking& parking = queue->parking;
  if ((parking.waited < kProbeEvery && parking.unanswered == 0) ||
      parking.polled_at < parking.asked_at + kProbeEvery)
    return 0;
  parking.asked_at = parking.polled_at;
  const Label own = label_of(barrier, *state);
  put_label(barrier, *state, {Label::kProbe, number});
  if (send_round(barrier) != 0 && __sync_add_and_fetch(&parking.unanswered, 1) == kRunOfFailures) {
    state->is_unproven = 1;
    note_overtaking(queue->slot, Overtaking::kFenceLost);
  }
  put_label(barrier, *state, own);
  return 0;
}

// A probe has come round the fences' way.
CW_INLINE void note_answer(HoldState& state, const Label& label) {
  state.unanswered = 0;
  if (Queue* queue = queue_at(label.queue)) queue->parking.unanswered = 0;
}

}  // namespace cw::kernel
