#pragma once

#include <linux/errno.h>

#include "helpers.h"
#include "layout.h"

// The kernel's own account of what a frame leaves to a network card. No field gives it to a program, so it is
// read from how helpers answer.
namespace cw::kernel {

// These helpers act in some states only, and the one step that takes effect is undone.
CW_INLINE __u8 checksum_flags(__sk_buff* frame) {
  const auto level = [frame](long action) { return call(BPF_FUNC_csum_level, frame, action); };
  if (level(BPF_CSUM_LEVEL_QUERY) >= 0) return Record::kChecked;
  if (call(BPF_FUNC_csum_update, frame, 0) >= 0) return 0;
  level(BPF_CSUM_LEVEL_INC);
  if (level(BPF_CSUM_LEVEL_QUERY) < 0) return Record::kUnfinished;
  level(BPF_CSUM_LEVEL_DEC);
  return 0;
}

// Whether merging_of() can tell anything of the frame.
CW_INLINE bool has_account(__sk_buff* frame) {
  const __u32 type = __builtin_bswap16(frame->protocol);
  return type == 0x0800 || type == 0x86dd;
}

// The Record flags that say how a frame is to be cut. None if it is not merged TCP or UDP, or if IP is not
// next behind its first VLAN tag.
//
// It asks for room for a tunnel whose Ethernet header is longer than that room. That always fails before the
// frame is changed, and the error tells which check came first.
//
// The kernel checks a global function once.
extern "C" __attribute__((noinline)) __u32 merging_of(__sk_buff* frame) {
  if (frame->gso_size == 0) return 0;
  constexpr __u64 kNoRoom = BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 | BPF_F_ADJ_ROOM_ENCAP_L2(1);
  __u32 kind = Record::kMergedTcp;
  int refusal = call<int>(BPF_FUNC_skb_adjust_room, frame, 0, BPF_ADJ_ROOM_MAC, kNoRoom);
  if (refusal != -EINVAL && refusal != -EALREADY) {
    kind = Record::kMergedUdp;
    refusal =
        call<int>(BPF_FUNC_skb_adjust_room, frame, 0, BPF_ADJ_ROOM_MAC, kNoRoom | BPF_F_ADJ_ROOM_FIXED_GSO);
  }
  if (refusal == -EALREADY) return kind | Record::kMergedInTunnel;
  return refusal == -EINVAL ? kind : 0;
}

extern "C" __attribute__((noinline)) __u32 offload_flags(__sk_buff* frame) {
  return checksum_flags(frame) | merging_of(frame);
}

}  // namespace cw::kernel
