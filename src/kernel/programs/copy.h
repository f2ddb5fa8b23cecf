#pragma once

#include <linux/if_packet.h>

#include "match.h"

// Fills the ring that kernel::Reader drains.

struct SlotsMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_ARRAY);
  CW_MAP_NUMBER(map_flags, BPF_F_MMAPABLE);
  CW_MAP_NUMBER(max_entries, cw::kernel::kMaxSlots);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::SlotCounts));
};

struct SharedMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_ARRAY);
  CW_MAP_NUMBER(map_flags, BPF_F_MMAPABLE);
  CW_MAP_NUMBER(max_entries, 1);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::Shared));
};

// The loader gives it its size.
struct RingMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_RINGBUF);
};

SlotsMap slots CW_SECTION(".maps");
SharedMap shared CW_SECTION(".maps");
RingMap ring CW_SECTION(".maps");

namespace cw::kernel {

// On the process's clock.
CW_INLINE __u64 read_clock() {
  const Shared* state = look_up<Shared>(&shared, __u32{0});
  return call<__u64>(BPF_FUNC_ktime_get_boot_ns) + (state != nullptr ? state->clock_offset : 0);
}

// A frame from a virtual machine may not have been counted yet.
CW_INLINE __u32 wire_packets(__sk_buff* frame, const Match& match) {
  const __u32 step = frame->gso_size;
  if (step == 0) return 1;
  const bool counted = match.form != Record::kDatagrams && frame->gso_segs != 0;
  return counted ? frame->gso_segs : (match.size + step - 1) / step;
}

// Linux's own count of UFO's fragments leaves the UDP header out, and so may be one too low.
CW_INLINE __u32 most_packets(__sk_buff* frame, const Match& match, __u32 flags) {
  const bool may_be_ufo = frame->gso_size != 0 && (flags & (Record::kMergedTcp | Record::kMergedUdp)) == 0 &&
                          match.form != Record::kDatagrams;
  return wire_packets(frame, match) + (may_be_ufo ? 1 : 0);
}

// Every slot's count of crowding begins anew once the ring has been under half full. In a flood that lasts
// only a moment, and few other slots have a packet then.
CW_INLINE void note_fill(SlotCounts& counts, Shared& state, __u64 used) {
  const __u64 last = state.crossings;
  const __u64 crossings = last + ((last ^ (used >= state.ring_bytes / 2 ? 1 : 0)) & 1);
  if (crossings != last) state.crossings = crossings;
  if (counts.crossings == crossings) return;
  counts.crossings = crossings;
  counts.crowding = 0;
}

// In the ring's second half, a slot may take only as much as it leaves free. So a flood of one chain costs
// no record to those that send less.
CW_INLINE bool has_share(SlotCounts& counts, const Shared& state, __u64 used, __u64 room) {
  if (counts.shed != 0) return false;
  if (used < state.ring_bytes / 2) return true;
  if (counts.crowding + used >= state.ring_bytes) return false;
  counts.crowding += room;
  return true;
}

// Calls `use` with the first of the sizes that is enough, since the kernel reserves only constant ones.
template <__u64... kRooms, typename Use>
CW_INLINE void with_room(__u64 size, Use use) {
  (void)((size <= kRooms && (use.template operator()<kRooms>(), true)) || ...);
}

// Puts the match into the ring and returns true, or counts its packets as lost. Unless `time` is 0, the
// record has that time, which was read for this frame. Unless it is a fragment, call ask_linux() first.
CW_INLINE bool copy(__sk_buff* frame, const Match& match, __u64 time = 0) {
  const __u32 slot = match.point->slot;
  SlotCounts* counts = look_up<SlotCounts>(&slots, slot);
  Shared* state = look_up<Shared>(&shared, __u32{0});
  const Sampling* answer = last_sampling();
  if (counts == nullptr || state == nullptr || answer == nullptr) return false;

  if (time == 0) time = read_clock();
  const __u64 used = call<__u64>(BPF_FUNC_ringbuf_query, &ring, BPF_RB_AVAIL_DATA);
  note_fill(*counts, *state, used);
  Record* record = nullptr;
  bool whole = false;
  __u32 flags = match.form == Record::kFragment ? 0 : answer->flags;
  if (match.form == Record::kDatagrams) flags &= ~Record::kSampled;
  const bool sampled = (flags & Record::kSampled) != 0;
  const __u32 packets = most_packets(frame, match, flags);
  const __u32 tail_size = match.form == Record::kDatagrams   ? sizeof(TrainHead)
                          : !sampled                         ? 0
                          : frame->gso_size == kUnevenPieces ? sizeof(PieceSizes)
                                                             : sizeof(Sample);
  __u8* end = nullptr;
  with_room<128, 256, 448, 640, 1728, 4032, 9216, 16320, 32704, kLongestFrame + sizeof(Sample), 3 << 16,
            kLongestMerged>(match.size + tail_size, [&]<__u64 kRoom>() __attribute__((always_inline)) {
    if (!has_share(*counts, *state, used, sizeof(Record) + kRoom)) return;
    record = call<Record*>(BPF_FUNC_ringbuf_reserve, &ring, sizeof(Record) + kRoom, 0);
    if (record == nullptr) return;
    whole = load_at_most<kRoom>(frame, match.at, record + 1, match.size);
    end = reinterpret_cast<__u8*>(record + 1) + kRoom;
    // NOLINTNEXTLINE(misc-redundant-expression): it is always false only for the small rooms.
    if (tail_size == sizeof(PieceSizes) && tail_size < kRoom)
      call(BPF_FUNC_probe_read_kernel, end - sizeof(PieceSizes), sizeof(PieceSizes), &answer->pieces);
  });
  if (record == nullptr || !whole) {
    if (record != nullptr) call(BPF_FUNC_ringbuf_discard, record, BPF_RB_NO_WAKEUP);
    __sync_fetch_and_add(&counts->lost, packets);
    __sync_fetch_and_add(&state->lost, packets);
    return false;
  }

  if (match.form == Record::kDatagrams) {
    TrainHead& head = reinterpret_cast<TrainHead*>(end)[-1];
    head.frame_size = frame->len;
    head.end = match.at + match.size;
    load(frame, 0, head.bytes);
  } else if (tail_size == sizeof(Sample)) {
    reinterpret_cast<Sample*>(end)[-1] = answer->sample;
  }
  record->time = time;
  record->lost = current(counts->lost);
  record->lost_by = record->lost > current(counts->told) ? read_clock() : 0;
  record->slot = slot;
  record->size = match.size;
  record->segment_size = frame->gso_size;
  record->packets = packets < 0xffff ? packets : 0xffff;
  record->vlan_type = frame->vlan_present != 0 ? frame->vlan_proto : 0;
  record->vlan_tag = frame->vlan_tci;
  record->flags = flags | (frame->pkt_type == PACKET_HOST ? Record::kForHost : 0);
  record->point = match.point->point;
  record->form = match.form;
  record->checksum_start = answer->checksum_start;
  record->checksum_offset = answer->checksum_offset;
  __builtin_memcpy(record->vxlan, match.form == Record::kFragment ? match.point->hook : match.point->vxlan,
                   sizeof record->vxlan);
  const bool wakes = used > state->wake_bytes && state->asleep != 0;
  if (wakes) state->asleep = 0;
  call(BPF_FUNC_ringbuf_submit, record, wakes ? BPF_RB_FORCE_WAKEUP : BPF_RB_NO_WAKEUP);
  return true;
}

// For a frame that is no chain's. If it is a fragment, it may still be a part of a chain's datagram.
//
// The kernel checks a global function once.
extern "C" __attribute__((noinline)) int copy_if_fragment(__sk_buff* frame, __u32 sent) {
  if ((find_udp(frame) & kInFragment) == 0 || was_seen_before(frame, sent != 0)) return 0;
  const PointKey key{.interface = frame->ifindex, .vni = kFragmentsVni, .sent = sent != 0};
  const Match match{look_up<PointValue>(&points, key), Record::kFragment, 0, frame->len};
  return match.point != nullptr && copy(frame, match) ? 1 : 0;
}

}  // namespace cw::kernel
