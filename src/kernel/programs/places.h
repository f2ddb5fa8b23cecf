#pragma once

#include "parking.h"

// Where each connection's held frames are. Once the frame at its place is through, so are all before it.

struct PlacesMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_LRU_HASH);
  CW_MAP_NUMBER(max_entries, 1 << 15);
  CW_MAP_NUMBER(key_size, sizeof(__u64));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::Place));
};

PlacesMap places CW_SECTION(".maps");

namespace cw::kernel {

// In place of a queue: CPUs that raced have left the connection's frames in several.
inline constexpr __u32 kSeveral = kNoQueue + 3;

// In place of a lane, for the same cause.
inline constexpr __u16 kSeveralLanes = 0xffff;

CW_INLINE __u64& taken_bits(HoldState& state, bool sent) { return sent ? state.taken[1] : state.taken[0]; }

CW_INLINE Place place_of(__u64 connection) {
  const __u64* word = look_up<__u64>(&places, connection);
  return word != nullptr ? __builtin_bit_cast(Place, current(*word)) : Place{};
}

extern "C" __attribute__((noinline)) int is_still_held(const Place* place) {
  if (place == nullptr) return 0;
  const Queue* queue = queue_at(place->queue);
  return place->queue == kSeveral || (queue != nullptr && is_pending(*queue, place->ticket, read_clock()))
             ? 1
             : 0;
}

// Notes a frame's place, which comes after `followed`. Another CPU may have noted one since that was read,
// and its sender's next frame must still find it. Places are words here.
extern "C" __attribute__((noinline)) int note_place(__u64 connection, __u64 followed, __u64 own) {
  __u64* word = look_up<__u64>(&places, connection);
  if (word == nullptr && call(BPF_FUNC_map_update_elem, &places, &connection, &own, BPF_NOEXIST) != 0)
    word = look_up<__u64>(&places, connection);
  if (word == nullptr) return 0;
  const __u64 found = __sync_val_compare_and_swap(word, followed, own);
  if (found == followed) return 0;

  const auto theirs = __builtin_bit_cast(Place, found);
  auto both = __builtin_bit_cast(Place, own);
  if (has_reached(theirs.ticket, both.ticket)) both.ticket = theirs.ticket;
  if (theirs.lane != both.lane) both.lane = kSeveralLanes;
  if (theirs.queue != both.queue ||
      __sync_val_compare_and_swap(word, found, __builtin_bit_cast(__u64, both)) != found)
    __atomic_exchange_n(word, __builtin_bit_cast(__u64, Place{kSeveral, kSeveralLanes, both.ticket}),
                        __ATOMIC_SEQ_CST);
  return 0;
}

struct Gathering {
  __sk_buff* frame;
  const Passage* passage;
  __u32 number;
};

// Parking queues come first, from the last. So a queue awaits only earlier ones, and no two await each other.
static long follow_queue(__u32 index, Gathering* gathering) {
  const Passage& passage = *gathering->passage;
  const bool sent = passage.sent != 0;
  const __u32 number = index < kMaxParking ? parking_number(sent, kMaxParking - 1 - index)
                                           : queue_number(sent, index - kMaxParking);
  const Queue* queue = queue_at(number);
  if (queue != nullptr && is_pending(*queue, current(queue->in), passage.time) &&
      (queue->slot == passage.slot || queue->mixed != 0))
    gathering->number = park_behind(gathering->frame, &passage, gathering->number, number);
  return 0;
}

// For a connection that is in several queues. As park_behind(), for all that may have its chain's frames.
extern "C" __attribute__((noinline)) __u32 park_behind_all(__sk_buff* frame, const Passage* passage) {
  if (passage == nullptr) return kNoQueue;
  Gathering gathering{frame, passage, kNoQueue};
  call(BPF_FUNC_loop, kMaxParking + kMaxQueues, follow_queue, &gathering, 0);
  return gathering.number;
}

}  // namespace cw::kernel
