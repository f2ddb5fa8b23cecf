#pragma once

#include "helpers.h"
#include "layout.h"

// Finds whose packets a frame has.

struct PointsMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_HASH);
  CW_MAP_NUMBER(map_flags, BPF_F_NO_PREALLOC);
  CW_MAP_NUMBER(max_entries, cw::kernel::kMaxKeys);
  CW_MAP_NUMBER(key_size, sizeof(cw::kernel::PointKey));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::PointValue));
};

PointsMap points CW_SECTION(".maps");

namespace cw::kernel {

inline constexpr __u32 kEthernetSize = 14;
inline constexpr __u32 kVxlanSize = 8;
inline constexpr __u32 kMostInTrain = 1 << 16;

// The part of a frame that is one chain's.
struct Match {
  const PointValue* point = nullptr;  // Null if it is none's.
  Record::Form form = Record::kPlain;
  __u32 at = 0;
  __u32 size = 0;
  bool fragment = false;  // It is the start of a datagram, whose rest cannot be told from others.
};

// A train is many UDP datagrams behind one header (UDP_SEGMENT, UDP_GRO), and may mix chains.
struct Walk {
  __sk_buff* frame = nullptr;
  PointKey key;
  __u32 step = 0;     // The size of each datagram but the last. 0 if the frame is no train.
  __u32 stretch = 0;  // The first datagram that is in no match yet,
  __u32 next = 0;     // and the next to look at.
};

// Where the frame has a UDP header; 0 if nowhere.
CW_INLINE __u32 find_udp(__sk_buff* frame, bool& fragment) {
  constexpr __u8 kUdp = 17;
  constexpr __u8 kFragmentHeader = 44;
  struct {
    __be16 type;
    __u8 ip[10];
  } start;
  if (!load(frame, kEthernetSize - 2, start)) return 0;
  if (start.type == __builtin_bswap16(0x0800)) {
    const bool later_piece = (start.ip[6] & 0x1f) != 0 || start.ip[7] != 0;
    fragment = (start.ip[6] & 0x20) != 0;
    return start.ip[9] == kUdp && !later_piece ? kEthernetSize + (start.ip[0] & 15) * 4 : 0;
  }
  if (start.type != __builtin_bswap16(0x86dd)) return 0;
  if (start.ip[6] == kUdp) return kEthernetSize + 40;
  __u8 piece[4];
  fragment = start.ip[6] == kFragmentHeader && load(frame, kEthernetSize + 40, piece) && piece[0] == kUdp &&
             piece[2] == 0 && piece[3] < 8;
  return fragment ? kEthernetSize + 48 : 0;
}

// 0 unless a VXLAN header is there.
CW_INLINE __u32 vni_at(__sk_buff* frame, __u32 at) {
  __be32 header[2];
  if (!load(frame, at, header) || (__builtin_bswap32(header[0]) & 0x08000000) == 0) return 0;
  return __builtin_bswap32(header[1]) >> 8;
}

// Whether the IP packet in the datagram at `at` reaches to the frame's end, as a merged one does.
CW_INLINE bool is_one_packet(__sk_buff* frame, __u32 at) {
  __be16 start[4];
  at += kVxlanSize + kEthernetSize;
  for (int tags = 0; tags <= 2 && load(frame, at - 2, start); ++tags, at += 4) {
    const __u16 type = __builtin_bswap16(start[0]);
    if (type == 0x0800) return at + __builtin_bswap16(start[2]) == frame->len;
    if (type == 0x86dd) return at + 40 + __builtin_bswap16(start[3]) == frame->len;
    if (type != 0x8100 && type != 0x88a8) break;
  }
  return false;
}

// Returns the frame's match, unless it is a train. That sets `walk.step`, and needs next_match().
CW_INLINE Match begin_walk(__sk_buff* frame, bool sent, Walk& walk) {
  walk = {.frame = frame, .key = {.interface = frame->ifindex, .sent = sent}};
  if (const PointValue* point = look_up<PointValue>(&points, walk.key))
    return {point, Record::kPlain, 0, frame->len};

  bool fragment = false;
  const __u32 udp = find_udp(frame, fragment);
  __be16 port = 0;
  if (udp == 0 || !load(frame, udp + 2, port)) return {};
  walk.key.port = __builtin_bswap16(port);
  walk.stretch = walk.next = udp + 8;
  walk.key.vni = vni_at(frame, walk.next);
  if (frame->gso_size != 0 && !is_one_packet(frame, walk.next)) {
    walk.step = frame->gso_size;
    return {};
  }
  if (walk.key.vni == 0) return {};
  return {look_up<PointValue>(&points, walk.key), Record::kTunnel, 0, frame->len, fragment};
}

CW_INLINE bool has_ended(const Walk& walk) { return walk.next >= walk.frame->len; }

// Passes one datagram of a train. If it ends a stretch of one VNI, returns that stretch's match.
CW_INLINE Match next_match(Walk& walk) {
  walk.next += walk.step;
  const __u32 end = has_ended(walk) ? walk.frame->len : walk.next;
  const __u32 following = vni_at(walk.frame, end);
  if (following == walk.key.vni) return {};
  const Match match{look_up<PointValue>(&points, walk.key), Record::kDatagrams, walk.stretch,
                    end - walk.stretch};
  walk.key.vni = following;
  walk.stretch = end;
  return match;
}

}  // namespace cw::kernel
