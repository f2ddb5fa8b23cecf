#pragma once

#include <linux/if_packet.h>

#include "copy.h"

// Takes datagrams out of a train that is on its way to this host's IP stack.
//
// No helper shortens a frame and leaves it a train. So the datagrams that stay are moved to the front, and
// the headers get their length. IP cuts off the rest, which is zeroed, as it does a link's padding.

struct Chunk {
  __u8 bytes[2048];
};

// The first is for moving bytes, and the second stays zero.
struct ChunksMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  CW_MAP_NUMBER(max_entries, 2);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(Chunk));
};

ChunksMap chunks CW_SECTION(".maps");

namespace cw::kernel {

// IP would discard a train of one datagram.
inline constexpr __u32 kFewestInTrain = 2;

// A frame for another host is bridged, with whatever follows its IP packet. Behind a tag, IP is
// not where end_thinning() writes.
CW_INLINE bool may_thin(__sk_buff* frame, const Walk& walk) {
  return walk.step != 0 && walk.key.sent == 0 && frame->pkt_type == PACKET_HOST &&
         !is_tag(__builtin_bswap16(frame->protocol)) && checksum_flags(frame) == Record::kUnfinished;
}

// False if there is no memory for it. Otherwise none of the steps below can fail.
CW_INLINE bool begin_thinning(__sk_buff* frame) {
  return call(BPF_FUNC_skb_pull_data, frame, frame->len) == 0;
}

struct Move {
  __sk_buff* frame = nullptr;
  __u32 to = 0;
  __u32 from = 0;  // 0 for zeros.
  __u32 size = 0;
};

static long move_chunk(__u32 index, const Move* move) {
  const __u32 done = index * sizeof(Chunk);
  Chunk* chunk = look_up<Chunk>(&chunks, __u32{move->from == 0});
  if (chunk == nullptr) return 1;

  // Linux 6.1 sees that the size is in bounds only if it is made so.
  const __u32 left = move->size - done;
  __u64 size = (left < sizeof(Chunk) ? left : sizeof(Chunk)) - 1;
  pin(size);
  size = size % sizeof(Chunk) + 1;
  if (move->from != 0) call(BPF_FUNC_skb_load_bytes, move->frame, move->from + done, chunk, size);
  call(BPF_FUNC_skb_store_bytes, move->frame, move->to + done, chunk, size, 0);
  return 0;
}

CW_INLINE void move_bytes(Move move) {
  if (move.from != move.to)
    call(BPF_FUNC_loop, (move.size + sizeof(Chunk) - 1) / sizeof(Chunk), move_chunk, &move, 0);
}

// The train's datagrams begin at `start`, and now end at `end`.
CW_INLINE void end_thinning(__sk_buff* frame, __u32 start, __u32 end) {
  constexpr __u32 kUdpSize = 8;
  constexpr __u32 kIpv6Size = 40;
  move_bytes({frame, end, 0, frame->len - end});
  const auto set_length = [frame](__u32 at, __u32 length, bpf_func_id mend, __u32 checksum_at, __u64 flags)
                              __attribute__((always_inline)) {
                                __be16 old = 0;
                                load(frame, at, old);
                                const __be16 now = __builtin_bswap16(length);
                                store(frame, at, now);
                                call(mend, frame, checksum_at, old, now, flags | sizeof now);
                              };
  const __u32 udp = start - kUdpSize;
  set_length(udp + 4, end - udp, BPF_FUNC_l4_csum_replace, udp + 6, BPF_F_PSEUDO_HDR);
  if (frame->protocol == __builtin_bswap16(0x0800)) {
    set_length(kEthernetSize + 2, end - kEthernetSize, BPF_FUNC_l3_csum_replace, kEthernetSize + 10, 0);
  } else {
    store(frame, kEthernetSize + 4, __builtin_bswap16(end - kEthernetSize - kIpv6Size));
  }
}

}  // namespace cw::kernel
