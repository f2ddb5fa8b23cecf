#pragma once

#include "match.h"
#include "shed_layout.h"

// Keeps the packets of a shed share out of the ring. It must give a frame the tag that tap::Namer would, or a
// packet would go missing outside the share. It leaves any unusual frame to the process.

struct SharesMap {
  CW_MAP_NUMBER(type, BPF_MAP_TYPE_ARRAY);
  CW_MAP_NUMBER(map_flags, BPF_F_MMAPABLE);
  CW_MAP_NUMBER(max_entries, cw::kernel::kMostShares);
  CW_MAP_NUMBER(key_size, sizeof(__u32));
  CW_MAP_NUMBER(value_size, sizeof(cw::kernel::Share));
};

SharesMap shares CW_SECTION(".maps");

namespace cw::kernel {

// Where a frame to a tunnel's point has its VXLAN header, or 0 unless UDP comes right behind a bare IP header
// and its lengths are those of the frame. Linux 6.1 has no stack left for find_udp() here.
CW_INLINE __u32 find_whole_datagram(__sk_buff* frame) {
  constexpr __u32 kAfterIpv4 = kEthernetSize + 20, kAfterIpv6 = kEthernetSize + 40;
  __u8 first = 0;  // Of IPv4, or IPv6's next header.
  __be16 type = 0;
  __be16 ip_length = 0;
  __be16 udp_length = 0;
  load(frame, kEthernetSize - 2, type);
  const bool is_ipv4 = type == __builtin_bswap16(0x0800);
  load(frame, kEthernetSize + (is_ipv4 ? 0 : 6), first);
  if (is_ipv4 ? first != 0x45 : first != 17 || type != __builtin_bswap16(0x86dd)) return 0;
  const __u32 udp = is_ipv4 ? kAfterIpv4 : kAfterIpv6;
  load(frame, kEthernetSize + (is_ipv4 ? 2 : 4), ip_length);
  load(frame, udp + 4, udp_length);
  const __u32 size = frame->len;
  return __builtin_bswap16(ip_length) == size - (is_ipv4 ? kEthernetSize : udp) &&
                 __builtin_bswap16(udp_length) == size - udp
             ? udp + 8
             : 0;
}

// The tag of the Ethernet frame between those places, or -1 unless it is whole TCP or UDP for one host, right
// behind that header, and wraps nothing.
CW_INLINE __s64 tag_of(__sk_buff* frame, __u32 at, __u32 end, const Share& share) {
  struct {
    __u16 padding;
    __u8 ethernet[12];
    __be16 type;
    __u32 ip[11];  // With the ports.
  } head;
  const auto bytes = [&head](int place) { return reinterpret_cast<const __u8*>(head.ip) + place; };
  const auto half = [&](int place) { return __builtin_bswap16(value_at<__be16>(bytes(place))); };
  if (end < at + kEthernetSize + 28 || call(BPF_FUNC_skb_load_bytes, frame, at, head.ethernet, 38) != 0 ||
      (head.ethernet[0] & 1) != 0)
    return -1;
  __u64 sum = share.factors[0];
  __u32 kind = 0;
  __u32 ports = 0;
  if (head.type == __builtin_bswap16(0x0800)) {
    if (*bytes(0) != 0x45 || half(2) < 28 || (half(6) & 0x3fff) != 0) return -1;
    kind = 4 << 8 | *bytes(9);
    ports = __builtin_bswap32(head.ip[5]);
    sum += share.factors[3] * head.ip[3] + share.factors[4] * head.ip[4];
  } else {
    if (head.type != __builtin_bswap16(0x86dd) || *bytes(0) >> 4 != 6 || half(4) < 8 ||
        end < at + kEthernetSize + 48 || !load(frame, at + kEthernetSize, head.ip))
      return -1;
    kind = 6 << 8 | *bytes(6);
    ports = __builtin_bswap32(head.ip[10]);
    for (int word = 0; word < 4; ++word)
      sum +=
          share.factors[3 + 2 * word] * head.ip[2 + word] + share.factors[4 + 2 * word] * head.ip[6 + word];
  }
  const __u8 protocol = kind;
  const __u16 port = ports;
  if ((protocol != 6 && protocol != 17) || port == 4789 || port == 6081 || port == 8472) return -1;
  sum += share.factors[1] * ports + share.factors[2] * kind;
  return static_cast<__s64>((sum ^ sum >> 32) * 0x9e3779b97f4a7c15 >> 32);
}

// What is to be copied: one datagram of a train, or else all of the frame.
struct Candidate {
  __u32 share;
  __u32 form;
  __u32 at;
  __u32 size;
  __u32 packets;
};

// Returns 1 if it has counted the packets in the share.
//
// The kernel checks a global function once.
extern "C" __attribute__((noinline)) int shed_if_in_share(__sk_buff* frame, const Candidate* part) {
  if (part == nullptr) return 0;
  Share* share = look_up<Share>(&shares, __u32{part->share});
  if (share == nullptr) return 0;
  __u32 at = part->at;
  if (part->form == Record::kDatagrams) {
    if (part->size > frame->gso_size) return 0;
  } else if (frame->gso_size != 0) {
    const __u32 merging = merging_of(frame);
    if (merging == 0 || ((merging & Record::kMergedInTunnel) != 0) != (part->form == Record::kTunnel))
      return 0;
  }
  if (part->form == Record::kTunnel) {
    at = find_whole_datagram(frame);
    if (at == 0) return 0;
  }
  if (part->form != Record::kPlain) {
    __be32 flags = 0;
    if (!load(frame, at, flags) || flags != __builtin_bswap32(0x08000000)) return 0;
    at += kVxlanSize;
  }
  const __s64 found = tag_of(frame, at, part->at + part->size, *share);
  if (found < 0) return 0;
  const auto tag = static_cast<__u32>(found);
  bool is_shed = tag >> 24 < share->level;
  for (__u32 index = 0; !is_shed && index < Share::kMostNamed && index < share->named_count; ++index)
    is_shed = share->named[index] == tag;
  if (!is_shed) return 0;

  const __u32 packets = part->packets;
  __sync_fetch_and_add(&share->packets, packets);
  __u64 level = tag >> 24;
  pin(level);
  LevelCount& count = share->counts[level & 255];
  const __u32 lead = count.lead;
  count.packets += packets;
  count.lead = count.tag == tag ? lead + packets : lead >= packets ? lead - packets : packets - lead;
  if (lead < packets) count.tag = tag;
  return 1;
}

}  // namespace cw::kernel
