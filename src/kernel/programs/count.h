#pragma once

#include "copy.h"

// Counts every frame that passes a hook, for kernel::Auditor.

struct HookCountsMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_PERCPU_HASH);
  CW_MAP_NUMBER(map_flags, BPF_F_NO_PREALLOC);
  CW_MAP_NUMBER(max_entries, cw::kernel::kMaxKeys);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::HookCounts));
};

HookCountsMap hook_counts CW_SECTION(".maps");

namespace cw::kernel {

// Whether a veth with all its offloads passes a merged frame as one. Those are all that Linux can do in
// software, and all of its IP tunnels'.
CW_INLINE bool stays_whole(__sk_buff* frame) {
  constexpr __u32 kFcoe = 1 << 5, kPartial = 1 << 12, kRemoteSum = 1 << 13, kEsp = 1 << 15,
                  kUfo = 1 << 16;  // SKB_GSO_*
  constexpr __u16 kMpls = 0x8847;
  const auto* at = look_up<OffloadFields>(&offload_fields, __u32{0});
  if (at == nullptr || at->size == 0 || frame->len >= 1 << 16 || frame->protocol == __builtin_bswap16(kMpls))
    return false;
  const __u64 address = address_of(frame);
  const auto kind =
      read<__u32>(read<__u64>(address + at->head) + read<__u32>(address + at->end) + at->merging);
  return kind != 0 && (kind & (kFcoe | kPartial | kRemoteSum | kEsp | kUfo)) == 0;
}

// A frame that a shaper gives back was counted on its way there.
//
// The kernel checks a global function once.
extern "C" __attribute__((noinline)) int count_frame(__sk_buff* frame, __u32 sent) {
  auto* counts = look_up<HookCounts>(&hook_counts, hook_key(frame->ifindex, sent != 0));
  if (counts == nullptr || was_seen_before(frame, sent != 0)) return 0;
  const __u32 merging = merging_of(frame);
  const __u32 size = frame->gso_size;
  const __u32 packets =
      wire_packets(frame, {.size = frame->len}) + (size != 0 && merging == 0 ? frame->len / size : 0);
  counts->whole += sent == 0 || size == 0 || stays_whole(frame) ? 1 : packets;
  counts->cut += packets;
  counts->bytes += frame->len;
  if (sent == 0) counts->tagged += frame->vlan_present;
  return 0;
}

}  // namespace cw::kernel
