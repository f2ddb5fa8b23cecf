#pragma once

#include "copy.h"
#include "fences.h"
#include "label.h"
#include "match.h"

// A queue is a token bucket that charges by length, and a plug is a frame so short that it is dear. A program
// can make a frame only by copying one, so the hub cuts a copy of the tenant's down: the seed.
namespace cw::kernel {

inline constexpr __u32 kFillerSize = 64;
inline constexpr __u32 kMostPlugs = 80;
inline constexpr __u16 kVlanType = 0x8100;

// Puts a VLAN tag into the frame's bytes, and another outside them.
CW_INLINE bool add_tags(__sk_buff* seed) {
  const auto push = [seed] {
    return call(BPF_FUNC_skb_vlan_push, seed, __builtin_bswap16(kVlanType), 0) == 0;
  };
  if (!push()) return false;
  return push();
}

// Takes 4 bytes out of a frame that has those tags, and leaves it of this type.
CW_INLINE bool pop_tag(__sk_buff* seed, __u16 type) {
  return store(seed, kEthernetSize + 2, __builtin_bswap16(type)) && call(BPF_FUNC_skb_vlan_pop, seed) == 0;
}

CW_INLINE bool remove_bytes(__sk_buff* seed, int bytes, __u64 flags = 0) {
  return call(BPF_FUNC_skb_adjust_room, seed, -bytes, BPF_ADJ_ROOM_MAC, BPF_F_ADJ_ROOM_FIXED_GSO | flags) ==
         0;
}

// The kernel wants a name for each parameter.
static long cut_front([[maybe_unused]] __u32 index, __sk_buff** seed) {
  constexpr __u32 kMostAtOnce = 4095;
  const __u32 size = (*seed)->len;
  if (size <= kFillerSize) return 1;
  return remove_bytes(*seed, size - kFillerSize < kMostAtOnce ? size - kFillerSize : kMostAtOnce) ? 0 : 1;
}

// Cuts the seed down to a filler's size at most. Linux cuts no tail off a tunnel's frame, and takes bytes
// from the front only of IP. New kernels let a program unwrap a tunnel, and need that for a large frame.
// They also drop a merged frame that has lost its headers, and only to cut its tail makes it a plain one.
extern "C" __attribute__((noinline)) int trim(__sk_buff* seed) {
  constexpr __u32 kAllHeaders = 256;
  constexpr __u64 kUnwrapUdp = 1 << 10;  // BPF_F_ADJ_ROOM_DECAP_L4_UDP
  constexpr __u16 kIpv4 = 0x0800;
  const auto cut_tail = [seed] { return call(BPF_FUNC_skb_change_tail, seed, kAllHeaders, 0) == 0; };
  const bool needs_cut = seed->len > kAllHeaders || seed->gso_size != 0;
  if (needs_cut && !cut_tail() && remove_bytes(seed, kFillerSize, kUnwrapUdp)) cut_tail();
  if (seed->len > kFillerSize && seed->protocol != __builtin_bswap16(kIpv4) &&
      !(add_tags(seed) && pop_tag(seed, kIpv4)))
    return 0;
  call(BPF_FUNC_loop, 64, cut_front, &seed, 0);
  return seed->len <= kFillerSize ? 1 : 0;
}

// Some kernels neither unwrap a merged frame of a tunnel nor let it lose its headers (N3341). Of that, only a
// piece makes a plug, so a seed whose label says `merged` is cut on its way. That costs more.
CW_INLINE void send_to_hub(__sk_buff* frame, HoldState& state, const Label& label) {
  state.cpus[this_cpu() % kMaxCpus].wants_piece = label.merged;
  put_label(frame, state, label);
  send_copy(frame, label.merged != 0 ? kSeedCutter : kHubDevice);
  remove_label(frame);
}

// At the hub: whether the seed is whole, or the first of its pieces.
CW_INLINE bool is_first_piece(HoldState& state, const Label& label) {
  return label.merged == 0 ||
         __atomic_exchange_n(&state.cpus[this_cpu() % kMaxCpus].wants_piece, 0, __ATOMIC_RELAXED) != 0;
}

struct Sowing {
  __sk_buff* seed;
  Queue* queue;
  OwnDevice device;  // An rx queue's junk goes in by the hub's filter for it, and so comes back to the hub.
  __u32 time;        // For which plugs are still to be made.
  __u32 dearest;     // The size that they may have.
};

// A queue that drops its head says so.
static long sow([[maybe_unused]] __u32 index, Sowing* sowing) {
  constexpr long kCongested = 2;
  const long outcome = call(BPF_FUNC_clone_redirect, sowing->seed, index_of(sowing->device), 0);
  if (outcome != 0 && (outcome != kCongested || sowing->time != 0)) {
    ++sowing->queue->duds;
    return 1;
  }
  ++sowing->queue->seeded;
  return 0;
}

// Makes a plug, or takes a step to the size of the next. The cheap ones go first, while the bucket has tokens
// for them, so that only the last has to wait for a timer.
static long sow_plug(__u32 index, Sowing* sowing) {
  __sk_buff* seed = sowing->seed;
  if (sowing->time == 0) return 1;
  if (seed->len < kShortestFrame) {
    const __u32 size = (longest_plug(0) - seed->len) / 4;
    if (size == sowing->dearest || sowing->time % plug_time(size + 1) != 0) {
      if (sow(index, sowing) != 0) return 1;
      sowing->time -= plug_time(size);
      sowing->queue->spent_at += plug_time(size);
      return 0;
    }
  }
  return pop_tag(seed, seed->len - 4 > longest_plug(kPlugSizes - 1) ? kVlanType : kNobodysType) ? 0 : 1;
}

// Turns a seed into entries of its queue, and counts them there.
extern "C" __attribute__((noinline)) int use_seed(__sk_buff* seed) {
  const HoldState* state = hold_state();
  if (state == nullptr) return 0;
  const Label label = label_of(seed, *state);
  Queue* queue = queue_at(label.queue);
  if (queue == nullptr) return 0;
  put_label(seed, *state, {Label::kJunk, label.queue, static_cast<__u32>(queue->takes)});
  Sowing sowing{seed, queue, is_for_tx(label.queue) ? device_of(label.queue) : kHubDevice, 0, label.ticket};
  if (label.kind == Label::kFillerSeed) {
    // Each copy gets a buffer as large as the seed's own, and shares its pages. To trim the seed would move
    // those into its buffer. But the queue's size table might take a frame of BIG TCP for a plug.
    if (seed->len > kLongestFrame) trim(seed);
    call(BPF_FUNC_loop, label.amount, sow, &sowing, 0);
  } else if (trim(seed) != 0 && add_tags(seed)) {
    sowing.time = label.amount;
    call(BPF_FUNC_loop, kMostPlugs + kFillerSize / 4, sow_plug, &sowing, 0);
  }
  return 0;
}

struct Shrinking {
  __sk_buff* seed;
  __u32 longest;
};

static long shrink([[maybe_unused]] __u32 index, Shrinking* shrinking) {
  const bool is_last = shrinking->seed->len - 4 <= shrinking->longest;
  return !pop_tag(shrinking->seed, is_last ? kNobodysType : kVlanType) || is_last ? 1 : 0;
}

// For the tagger's own frames. Those for rx go in by the hub's filter for it. So an outlet gives one that
// gets past its program back to the hub, and not to a tenant's interface.
CW_INLINE bool send_to_parking(__sk_buff* frame, __u32 number) {
  return send_copy(frame, is_for_tx(number) ? device_of(number) : kHubDevice);
}

// Turns a seed into a parking queue's plug. It keeps no tag, which the queue would put into its bytes, and
// is not merged, since the queue might drop that unseen.
extern "C" __attribute__((noinline)) int use_barrier_seed(__sk_buff* seed) {
  HoldState* state = hold_state();
  if (state == nullptr || trim(seed) == 0 || seed->gso_size != 0 || !add_tags(seed)) return 0;
  Label label = label_of(seed, *state);
  Shrinking shrinking{seed, longest_plug(label.amount != kNoQueue ? 1 : 0)};
  call(BPF_FUNC_loop, kFillerSize / 4, shrink, &shrinking, 0);
  if (seed->len >= kShortestFrame || call(BPF_FUNC_skb_vlan_pop, seed) != 0) return 0;
  label.kind = Label::kBarrier;
  label.merged = 0;
  label.interface = read_clock();
  put_label(seed, *state, label);
  seed->priority = 0;
  if (send_to_parking(seed, label.queue)) ++state->cpus[this_cpu() % kMaxCpus].barriers;
  return 0;
}

}  // namespace cw::kernel
