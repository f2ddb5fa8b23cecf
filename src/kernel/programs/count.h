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
  const bool plain = merging != 0 && (merging & Record::kMergedInTunnel) == 0 && frame->vlan_present == 0 &&
                     frame->len < 1 << 16;
  counts->whole += sent == 0 || plain ? 1 : packets;
  counts->cut += packets;
  return 0;
}

}  // namespace cw::kernel
