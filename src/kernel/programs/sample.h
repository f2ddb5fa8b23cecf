#pragma once

#include "offloads.h"

// Two facts about a merged TCP frame are kept where no program can read them: whether its segments all have
// one IPv4 id, and whether they all keep CWR. So a copy is sent to a device that can leave neither to a card.
// If either holds, Linux cuts the copy there and then, and the device's filter sees the pieces on this CPU.

namespace cw::kernel {

struct Sampling {
  __u64 pieces;
  Sample second;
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

// The device's filter. It lets nothing through.
extern "C" CW_SECTION("socket") int on_piece(__sk_buff* piece) {
  Sampling* state = look_up<Sampling>(&sampling, __u32{0});
  if (state == nullptr || ++state->pieces != 2) return 0;
  constexpr __u64 kRoom = sizeof state->second;
  if (!load_at_most<kRoom>(piece, 0, &state->second, piece->len < kRoom ? piece->len : kRoom))
    state->pieces = 0;
  return 0;
}

// Returns 1 if this CPU's Sampling now has the frame's second piece.
//
// The kernel checks a global function once.
extern "C" __attribute__((noinline)) int take_sample(__sk_buff* frame, __u32 device) {
  Sampling* state = look_up<Sampling>(&sampling, __u32{0});
  // To drop the copy must not touch what the frame shares with its sender's socket.
  if (state == nullptr || call(BPF_FUNC_skb_pull_data, frame, 0) != 0) return 0;
  state->pieces = 0;
  call(BPF_FUNC_clone_redirect, frame, device, 0);
  return state->pieces >= 2 ? 1 : 0;
}

}  // namespace cw::kernel
