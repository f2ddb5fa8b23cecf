#pragma once

#include "devices.h"
#include "offloads.h"

// Much of what a frame leaves to a card is kept where no program can read it: where its checksum goes,
// whether its segments all have one IPv4 id or all keep CWR, where SCTP's packets end, and behind two VLAN
// tags how it is cut at all. So a copy is sent to a device that cannot do that work. Linux does it there and
// then, and the device's filter sees the pieces on this CPU.

namespace cw::kernel {

// Of the frame that was last asked about.
struct Sampling {
  __u32 first_size;
  __u32 flags;  // For its Records.
  PieceSizes pieces;
  Sample sample;
  __u64 address;  // For address_of().
};

}  // namespace cw::kernel

struct SamplingMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  CW_MAP_NUMBER(max_entries, 1);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::Sampling));
};

SamplingMap sampling CW_SECTION(".maps");

namespace cw::kernel {

CW_INLINE Sampling* last_sampling() { return look_up<Sampling>(&sampling, __u32{0}); }

// As a plain number. The kernel lets a program add to it only once it has lost track of what it is.
CW_INLINE __u64 address_of(__sk_buff* frame) {
  Sampling* state = last_sampling();
  if (state == nullptr) return 0;
  state->address = reinterpret_cast<__u64>(frame);
  return current(state->address);
}

// The devices' filter. It lets nothing through.
extern "C" CW_SECTION("socket") int on_piece(__sk_buff* piece) {
  Sampling* state = last_sampling();
  if (state == nullptr) return 0;
  __u64 index = state->pieces.count++;
  pin(index);
  if (index < sizeof state->pieces.sizes / sizeof(__u16)) state->pieces.sizes[index] = piece->len;
  if (index > 1) return 0;
  if (index == 0) state->first_size = piece->len;
  constexpr __u64 kRoom = sizeof state->sample;
  load_at_most<kRoom>(piece, 0, &state->sample, piece->len < kRoom ? piece->len : kRoom);
  return 0;
}

// Fills this CPU's Sampling in. Most merged frames need no cutting, and the first device takes those whole.
//
// The kernel checks a global function once.
extern "C" __attribute__((noinline)) int ask_linux(__sk_buff* frame) {
  Sampling* state = last_sampling();
  if (state == nullptr) return 0;
  const __u32 flags = offload_flags(frame);
  const bool merged = frame->gso_size != 0;
  state->flags = flags;
  if (!merged && (flags & Record::kUnfinished) == 0) return 0;

  state->pieces.count = state->first_size = 0;
  // To drop the copy must not touch what the frame shares with its sender's socket.
  if (call(BPF_FUNC_skb_pull_data, frame, 0) == 0)
    send_copy(frame, (flags & (Record::kMergedTcp | Record::kMergedUdp)) != 0 ? kCuttingDevice : kBareDevice);
  const __u32 pieces = current(state->pieces.count);
  if (pieces == 0) state->flags |= Record::kUnanswered;
  if (merged ? pieces > 1 : current(state->first_size) == frame->len) state->flags |= Record::kSampled;
  return 0;
}

}  // namespace cw::kernel
