#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "packet/parser.h"

// Makes Ethernet frames with right lengths and checksums.
namespace cw::lab {

using Frame = std::vector<uint8_t>;

struct PacketSpec {
  Connection connection;  // TCP, UDP and ICMP (as an echo request) get their header; others get none.
  Bytes payload;
  uint8_t ttl = 64;
  uint8_t traffic_class = 0;  // DSCP and ECN.
  uint16_t ip_id = 0;         // IPv4 only.
  uint16_t vlan = 0;          // 0 for no tag.
  uint32_t tcp_seq = 0;
  uint32_t tcp_ack = 0;
  uint8_t tcp_flags = 0x10;  // ACK.
};

// Both addresses must be valid, and of one family.
Connection make_connection(uint8_t proto, std::string_view src, uint16_t src_port, std::string_view dest,
                           uint16_t dest_port);

size_t frame_size(const PacketSpec& spec);

// Writes frame_size(spec) bytes at the start of `out`, without allocating, and returns that size.
size_t build_frame(const PacketSpec& spec, std::span<uint8_t> out);
Frame build_frame(const PacketSpec& spec);

// The same packet as fragments of at most `piece` bytes of IP payload, a multiple of 8.
std::vector<Frame> build_fragments(const PacketSpec& spec, size_t piece);

enum class Wrapping : uint8_t { kMpls, kPppoe, kVxlan, kGeneve, kErspan };

// The frame under a label, in a session or in a tunnel with this id. MPLS and PPPoE need IP without a VLAN
// tag.
Frame wrap(Bytes frame, Wrapping wrapping, uint32_t id = 42,
           const Connection& ends = make_connection(0, "203.0.113.7", 40000, "203.0.113.8", 0));

// Leaves in a TCP or UDP checksum only the pseudo-header's sum, as Linux does for a card to finish.
void leave_checksum_to_offload(std::span<uint8_t> frame);

// Makes the IP and transport checksums right again after an edit. Leaves other frames alone.
void fix_checksums(std::span<uint8_t> frame, packet::Link link = packet::Link::kEthernet);

}  // namespace cw::lab
