#pragma once

#include "shortcut.h"

// A frame from sendfile(), splice() or a zero-copy sender only refers to pages that their owner has lent, and
// can still write until the receiver reads them. What a tap logs must be what goes on, so such a frame first
// gets bytes of its own. Later taps find it so.
namespace cw::kernel {

CW_INLINE bool is_paged(__sk_buff* frame) {
  __u64 unpaged_size = frame->data_end;
  pin(unpaged_size);
  return unpaged_size - frame->data < frame->len;
}

// Any other header may lie in those pages, and read otherwise later.
CW_INLINE bool is_surely_no_chains(__sk_buff* frame, bool sent) {
  constexpr __u8 kTcp = 6;
  __u8 protocol = 0;
  return find_transport(frame, protocol) != nullptr && protocol == kTcp &&
         look_up<PointValue>(&points, PointKey{.interface = frame->ifindex, .sent = sent}) == nullptr;
}

// Call it before a frame is read for the long way. If Linux has no memory for it, copy() counts the frame as
// lost.
//
// The kernel checks a global function once.
extern "C" __attribute__((noinline)) int make_private(__sk_buff* frame, __u32 sent) {
  Sampling* state = last_sampling();
  const auto* at = look_up<OffloadFields>(&offload_fields, __u32{0});
  if (state == nullptr || at == nullptr) return 0;
  state->stays_lent = 0;
  if (!is_paged(frame)) return 0;
  const __u64 address = address_of(frame, state);
  if (!are_pages_lent(field(address, at->head) + field<__u32>(address, at->end) + at->sharing) ||
      is_surely_no_chains(frame, sent != 0))
    return 0;
  if (call(BPF_FUNC_skb_pull_data, frame, frame->len) != 0) state->stays_lent = 1;
  return 0;
}

}  // namespace cw::kernel
