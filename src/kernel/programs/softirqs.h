#pragma once

#include "copy.h"
#include "label.h"

// Before Linux 6.5, a CPU whose ksoftirqd has been woken receives nothing until that thread runs, so a sender
// that keeps it waiting overflows the backlog. Whatever leaves a queue may wake it.
//
// But such a CPU still runs all its softirqs whenever a tasklet is pending (ksoftirqd_running). An ifb device
// has a tasklet pending while it has a frame. So a *prod*, a copy of any frame, goes round through one for as
// long as ksoftirqd waits, or work is left that could wake it.
namespace cw::kernel {

// A prod that has not come round for this long may be lost, and is replaced.
inline constexpr __u64 kLongestLap = 10'000'000;

// Work that is left this long after a queue has let anything go is not the tagger's.
inline constexpr __u64 kLongestRelease = 50'000'000;

CW_INLINE __u64 current_task() { return call<__u64>(BPF_FUNC_get_current_task); }

// This CPU's. Its other variables lie at fixed distances from that.
CW_INLINE __u64 runqueue_of(const KernelFields& at) {
  return field(field(current_task(), at.task_fair_queue), at.fair_queue_owner);
}

// This CPU's thread, which it keeps. 0 if it cannot be found.
CW_INLINE __u64 softirqd_of(const KernelFields& at, Cpu& cpu) {
  if (cpu.softirqd == 0) cpu.softirqd = read<__u64>(runqueue_of(at) + at.softirqd);
  return cpu.softirqd;
}

// Whether ksoftirqd runs ahead of the usual tasks on this CPU, and of the one that runs now.
extern "C" __attribute__((noinline)) int has_prompt_softirqs() {
  constexpr int kLeastUsualPriority = 100;
  HoldState* state = hold_state();
  if (state == nullptr || !state->fields.starves_softirqs()) return 1;
  const KernelFields& at = state->fields;
  const __u64 thread = softirqd_of(at, state->cpus[this_cpu() % kMaxCpus]);
  const auto priority = field<int>(thread, at.task_priority);
  if (thread == 0 || priority >= kLeastUsualPriority) return 0;
  return thread == current_task() || priority < field<int>(current_task(), at.task_priority) ? 1 : 0;
}

// Whether ksoftirqd could have to wait long. The task that keeps it waiting need not be the one that runs
// now, so this weighs all the tasks and cgroups that want the CPU.
extern "C" __attribute__((noinline)) int outranks_softirqs() {
  constexpr int kUsualPriority = 120;
  constexpr __u64 kUsualWeight = 1 << 20;
  const HoldState* state = hold_state();
  if (state == nullptr || has_prompt_softirqs() != 0) return 0;
  const KernelFields& at = state->fields;
  if (field<int>(current_task(), at.task_priority) < kUsualPriority) return 1;
  const __u64 runqueue = runqueue_of(at);
  return field(runqueue, at.runqueue_weight) > kUsualWeight * field<__u32>(runqueue, at.runqueue_entities)
             ? 1
             : 0;
}

// Whether ksoftirqd wants this CPU, and does not have it or is about to lose it.
CW_INLINE bool is_softirqd_waiting(const KernelFields& at, Cpu& cpu) {
  if (softirqd_of(at, cpu) == 0 || field<__u32>(cpu.softirqd, at.task_state) != 0) return false;
  return cpu.softirqd != current_task() || (read<__u64>(cpu.softirqd + at.task_flags) & at.must_yield) != 0;
}

CW_INLINE bool has_frames_to_receive(const KernelFields& at, __u64 runqueue) {
  return read<__u64>(runqueue + at.to_receive) != runqueue + at.to_receive;
}

CW_INLINE bool has_network_work(const KernelFields& at) {
  const __u64 runqueue = runqueue_of(at);
  return has_frames_to_receive(at, runqueue) || read<__u64>(runqueue + at.to_send) != 0;
}

// Sees to it that this CPU has a prod, if the frame has left a queue or ksoftirqd waits. It overwrites the
// frame's label.
extern "C" __attribute__((noinline)) int prod_softirqs(__sk_buff* frame, __u32 has_left) {
  HoldState* state = hold_state();
  if (state == nullptr || !state->fields.starves_softirqs()) return 0;
  Cpu& cpu = state->cpus[this_cpu() % kMaxCpus];
  if (has_left == 0 && !is_softirqd_waiting(state->fields, cpu)) return 0;
  const __u64 now = read_clock();
  if (has_left != 0) cpu.released_at = now;
  if (now < cpu.prodded_at + kLongestLap) return 0;
  put_label(frame, *state, {Label::kProd, 0, ++cpu.laps});
  send_copy(frame, kHubDevice);
  remove_label(frame);
  return 0;
}

// At the hub. A prod's ticket is its lap, so no copy or piece of one goes on beside it. Its amount is 0 until
// it has been sent round. An ifb device has a tasklet for each of its queues, so each CPU uses its own.
extern "C" __attribute__((noinline)) int pass_prod(__sk_buff* frame) {
  HoldState* state = hold_state();
  if (state == nullptr) return TC_ACT_STOLEN;
  const Label label = label_of(frame, *state);
  Cpu& cpu = state->cpus[this_cpu() % kMaxCpus];
  if (label.ticket != cpu.laps) return TC_ACT_STOLEN;
  const __u64 now = read_clock();
  const bool goes_on = label.amount == 0 || is_softirqd_waiting(state->fields, cpu) ||
                       (now < cpu.released_at + kLongestRelease && has_network_work(state->fields));
  cpu.prodded_at = goes_on ? now : 0;
  put_label(frame, *state, {Label::kProd, 0, ++cpu.laps, 1});
  frame->queue_mapping = this_cpu() + 1;
  return goes_on ? send_to(kProdDevice) : TC_ACT_STOLEN;
}

}  // namespace cw::kernel
