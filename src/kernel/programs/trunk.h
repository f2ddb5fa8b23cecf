#pragma once

#include "sample.h"

// Finds whose a frame is at a plain point that chains have slices of (base/slice.h). It must read VLANs and
// addresses as packet/parser.h does, or a chain would miss a frame that it selects.

struct SlicesMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_LPM_TRIE);
  CW_MAP_NUMBER(map_flags, BPF_F_NO_PREALLOC);
  CW_MAP_NUMBER(max_entries, 2 * cw::kernel::kMaxKeys);
  CW_MAP_NUMBER(key_size, sizeof(cw::kernel::SliceKey));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::PointValue));
};

SlicesMap slices CW_SECTION(".maps");

namespace cw::kernel {

// The chains of a frame's two ends. The slot of one that is missing is kTrunkSlot.
struct Owners {
  PointValue second;  // Linux 6.1 would refuse an offset from a pointer that may be null.
  PointValue first;
};

struct Tags {
  __sk_buff* frame = nullptr;
  __u32 type_at = 0;
  __u32 vlan = 0;
};

}  // namespace cw::kernel

struct OwnersMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  CW_MAP_NUMBER(max_entries, 1);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::Owners));
};

OwnersMap owners CW_SECTION(".maps");

namespace cw::kernel {

CW_INLINE Owners* last_owners() { return look_up<Owners>(&owners, __u32{0}); }

// The kernel wants a name for each parameter.
static long read_tag([[maybe_unused]] __u32 index, Tags* tags) {
  __be16 tag[2];
  if (!load(tags->frame, tags->type_at, tag)) return 1;
  const __u16 type = __builtin_bswap16(tag[0]);
  if (type != 0x8100 && type != 0x88a8 && type != 0x9100) return 1;
  if (tags->vlan == 0) tags->vlan = __builtin_bswap16(tag[1]) & 0xfff;
  tags->type_at += sizeof tag;
  return 0;
}

CW_INLINE Tags read_tags(__sk_buff* frame) {
  Tags tags{frame, 12, frame->vlan_present != 0 ? frame->vlan_tci & 0xfff : 0};
  call(BPF_FUNC_loop, kLongestFrame / 4, read_tag, &tags, 0);
  return tags;
}

CW_INLINE __u16 type_after(const Tags& tags) {
  __be16 type = 0;
  load(tags.frame, tags.type_at, type);
  return __builtin_bswap16(type);
}

CW_INLINE void add_owner(SliceKey& key, __u16 vlan, Owners& found) {
  key.vlan = vlan;
  const PointValue* point = look_up<PointValue>(&slices, key);
  key.vlan = SliceKey::kAnyVlan;
  if (point == nullptr) point = look_up<PointValue>(&slices, key);
  if (point == nullptr || point->slot == found.first.slot) return;
  found.second = found.first;
  found.first = *point;
}

// Sets last_owners(). The kernel checks a global function once.
extern "C" __attribute__((noinline)) int find_owners(__sk_buff* frame, __u32 hook) {
  Owners* found = last_owners();
  if (found == nullptr) return 0;
  found->first.slot = found->second.slot = kTrunkSlot;
  const Tags tags = read_tags(frame);
  const __u16 type = type_after(tags);
  const __u32 ip = tags.type_at + sizeof type;
  SliceKey key{.hook = hook};
  for (__u32 end = 0; end < 2; ++end) {
    key.end = end;
    if (type == 0x0800) {
      key.family = 4;
      call(BPF_FUNC_skb_load_bytes, frame, ip + 12 + 4 * end, key.address, 4);
    } else if (type == 0x86dd) {
      key.family = 6;
      load(frame, ip + 8 + 16 * end, key.address);
    }
    add_owner(key, tags.vlan, *found);
  }
  return 1;
}

}  // namespace cw::kernel
