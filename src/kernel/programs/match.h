#pragma once

#include "trunk.h"

// Finds whose packets a frame has.

struct PointsMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_HASH);
  CW_MAP_NUMBER(map_flags, BPF_F_NO_PREALLOC);
  CW_MAP_NUMBER(max_entries, cw::kernel::kMaxKeys);
  CW_MAP_NUMBER(key_size, sizeof(cw::kernel::PointKey));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::PointValue));
};

struct ShapersMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_HASH);
  CW_MAP_NUMBER(map_flags, BPF_F_NO_PREALLOC);
  CW_MAP_NUMBER(max_entries, cw::kernel::kMaxKeys);
  CW_MAP_NUMBER(key_size, sizeof(cw::kernel::ShaperKey));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::ShapedBit));
};

struct KeptMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_ARRAY);
  CW_MAP_NUMBER(max_entries, cw::kernel::kKeptSorts);
  CW_MAP_NUMBER(key_size, sizeof(cw::kernel::Kept));
  CW_MAP_NUMBER(value_size, sizeof(bool));
};

KeptMap kept_sorts CW_SECTION(".maps");
PointsMap points CW_SECTION(".maps");
ShapersMap shapers CW_SECTION(".maps");

namespace cw::kernel {

inline constexpr __u32 kEthernetSize = 14;
inline constexpr __u32 kVxlanSize = 8;
inline constexpr __u32 kMostInTrain = 1 << 16;
inline constexpr __u32 kMostHeaders = kLongestFrame / 4;
inline constexpr __u32 kInFragment = 1U << 31;
inline constexpr __u32 kSecondOwner = 1U << 31;  // A step past any frame.
inline constexpr __u8 kFragmentHeader = 44;

// The part of a frame that is one chain's.
struct Match {
  const PointValue* point = nullptr;  // Null if it is none's.
  Record::Form form = Record::kPlain;
  __u32 at = 0;
  __u32 size = 0;
};

// A train is many UDP datagrams behind one header (UDP_SEGMENT, UDP_GRO), and may mix chains.
struct Walk {
  __sk_buff* frame = nullptr;
  PointKey key;
  __u32 step = 0;     // The size of each datagram but the last. 0 if the frame is no train.
  __u32 stretch = 0;  // The first datagram that is in no match yet,
  __u32 next = 0;     // and the next to look at.
  __u32 splits = 0;   // Each datagram is a stretch by itself.
};

// A way through a frame's headers. `type` is that of the one at `at`: an Ethernet type, or an IP protocol.
struct Headers {
  __sk_buff* frame = nullptr;
  __u32 at = 0;
  __u32 type = 0;
  __u32 fragment = 0;
  __u32 id = 0;  // Of the datagram that it is a fragment of.
};

CW_INLINE bool may_have(Kept sort) {
  const bool* has = look_up<bool>(&kept_sorts, sort);
  return has == nullptr || *has;
}

CW_INLINE bool is_tag(__u32 type) { return type == 0x8100 || type == 0x88a8; }

CW_INLINE bool is_extension(__u32 type) {
  return type == 0 || type == 43 || type == kFragmentHeader || type == 60;
}

// The kernel wants a name for each parameter.
static long pass_tag([[maybe_unused]] __u32 index, Headers* headers) {
  __be16 type = 0;
  load(headers->frame, headers->at + 2, type);
  headers->at += 4;
  headers->type = __builtin_bswap16(type);
  return is_tag(headers->type) ? 0 : 1;
}

static long pass_extension([[maybe_unused]] __u32 index, Headers* headers) {
  __u8 start[4];
  if (!load(headers->frame, headers->at, start)) return 1;
  if (headers->type == kFragmentHeader) {
    const bool later_piece = start[2] != 0 || start[3] >= 8;
    if (later_piece || (start[3] & 1) != 0) headers->fragment = kInFragment;
    load(headers->frame, headers->at + 4, headers->id);
    if (later_piece) return 1;
    start[1] = 0;
  }
  headers->at += 8 + 8 * start[1];
  headers->type = start[0];
  return is_extension(headers->type) ? 0 : 1;
}

// Where the frame has a UDP header; 0 if nowhere. With kInFragment if it is a fragment that may be of UDP. A
// receiver passes over any number of priority tags and IPv6 extensions, so a link could hide a datagram
// behind them.
//
// The kernel checks a global function once. Inlined, its many paths make the tagger too long for Linux 6.1.
extern "C" __attribute__((noinline)) __u32 find_udp(__sk_buff* frame) {
  constexpr __u8 kUdp = 17;
  struct {
    __be16 type;
    __u8 ip[10];
  } start;
  Headers headers{frame, kEthernetSize};
  if (!load(frame, kEthernetSize - 2, start)) return 0;
  if (is_tag(__builtin_bswap16(start.type))) {
    call(BPF_FUNC_loop, kMostHeaders, pass_tag, &headers, 0);
    if (!load(frame, headers.at - 2, start)) return 0;
  }
  if (start.type == __builtin_bswap16(0x0800)) {
    const bool later_piece = (start.ip[6] & 0x1f) != 0 || start.ip[7] != 0;
    const __u32 fragment = (start.ip[6] & 0x20) != 0 ? kInFragment : 0;
    if (start.ip[9] != kUdp) return 0;
    return later_piece ? kInFragment : (headers.at + (start.ip[0] & 15) * 4) | fragment;
  }
  if (start.type != __builtin_bswap16(0x86dd)) return 0;
  headers.at += 40;
  headers.type = start.ip[6];
  if (is_extension(headers.type)) call(BPF_FUNC_loop, kMostHeaders, pass_extension, &headers, 0);
  return (headers.type == kUdp ? headers.at : 0) | headers.fragment;
}

CW_INLINE __u32 vni_at(__sk_buff* frame, __u32 at) {
  __be32 header[2];
  return load(frame, at, header) ? vni_in(header[0], header[1]) : 0;
}

// A sender may write any lengths, so only the kernel's account counts. No helper gives it behind a second
// VLAN tag, so there it is read from a copy's first piece, which in a tunnel has more headers than a train's.
// A frame that Linux will not cut is taken for a train, in which no datagram can hide.
//
// The kernel checks a global function once.
extern "C" __attribute__((noinline)) int is_train(__sk_buff* frame, __u32 datagrams_at) {
  if (frame->gso_size == 0) return 0;
  if (has_account(frame)) return merging_of(frame) == Record::kMergedUdp ? 1 : 0;
  ask_linux(frame);
  const Sampling* cut = last_sampling();
  return cut == nullptr || cut->first_size <= datagrams_at + frame->gso_size ? 1 : 0;
}

// A frame that a shared shaper gave back to a device above this one has met that device's action since.
CW_INLINE bool was_seen_before(__sk_buff* frame, bool sent) {
  const auto* bit = sent && may_have(kShapers)
                        ? look_up<ShapedBit>(&shapers, ShaperKey{frame->ifindex, frame->ingress_ifindex})
                        : nullptr;
  return bit != nullptr && (read<__u8>(address_of(frame) + *bit / 8) >> *bit % 8 & 1) != 0;
}

// A frame between two chains' prefixes is of both, and next_match() gives the second.
CW_INLINE Match begin_on_trunk(Walk& walk, bool sent) {
  find_owners(walk.frame, hook_key(walk.key.interface, sent));
  const Owners* found = last_owners();
  if (found == nullptr || found->first.slot == kTrunkSlot) return {};
  if (found->second.slot != kTrunkSlot) walk.step = kSecondOwner;
  return {&found->first, Record::kPlain, 0, walk.frame->len};
}

// Returns the frame's match, unless it is a train. That sets `walk.step`, and needs next_match().
CW_INLINE Match begin_walk(__sk_buff* frame, bool sent, Walk& walk) {
  walk = {.frame = frame, .key = {.interface = frame->ifindex, .sent = sent}};
  if (was_seen_before(frame, sent)) return {};
  if (const PointValue* point = may_have(kPlainPoints) ? look_up<PointValue>(&points, walk.key) : nullptr)
    return point->slot != kTrunkSlot ? Match{point, Record::kPlain, 0, frame->len}
                                     : begin_on_trunk(walk, sent);

  const __u32 found = find_udp(frame);
  const __u32 udp = found & ~kInFragment;
  __be16 port = 0;
  if (udp == 0 || !load(frame, udp + 2, port)) return {};
  walk.key.port = __builtin_bswap16(port);
  walk.stretch = walk.next = udp + 8;
  walk.key.vni = vni_at(frame, walk.next);
  if (is_train(frame, walk.next) != 0) {
    walk.step = frame->gso_size;
    return {};
  }
  if (walk.key.vni == 0) return {};
  return {look_up<PointValue>(&points, walk.key), udp == found ? Record::kTunnel : Record::kFragment, 0,
          frame->len};
}

CW_INLINE bool has_ended(const Walk& walk) { return walk.next >= walk.frame->len; }

// Passes one datagram of a train. If it ends a stretch of one VNI, returns that stretch's match.
CW_INLINE Match next_match(Walk& walk) {
  walk.next += walk.step;
  if (walk.step == kSecondOwner) {
    const Owners* found = last_owners();
    return {found != nullptr ? &found->second : nullptr, Record::kPlain, 0, walk.frame->len};
  }
  const __u32 end = has_ended(walk) ? current(walk.frame->len) : walk.next;
  const __u32 following = vni_at(walk.frame, end);
  if (following == walk.key.vni && walk.splits == 0) return {};
  const Match match{look_up<PointValue>(&points, walk.key), Record::kDatagrams, walk.stretch,
                    end - walk.stretch};
  walk.key.vni = following;
  walk.stretch = end;
  return match;
}

}  // namespace cw::kernel
