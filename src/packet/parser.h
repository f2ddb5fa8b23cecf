#pragma once

#include "base/connection.h"
#include "base/wire.h"

namespace cw::packet {

// What a frame begins with. VXLAN always carries Ethernet; the others come from capture files.
// Manifests of Identity::kOutermost took those after kUnknown for unknown.
enum class Link : uint8_t {
  kEthernet,
  kSll,
  kSll2,
  kRawIp,
  kLoopback,
  kUnknown,
  kNflog,
  kShortDsa,  // Ethernet with a switch's untyped tag of 4 bytes,
  kLongDsa,   // or of 8.
};

inline constexpr uint8_t kIcmp = 1;
inline constexpr uint8_t kTcp = 6;
inline constexpr uint8_t kUdp = 17;
inline constexpr uint8_t kIcmp6 = 58;
inline constexpr uint8_t kSctp = 132;
inline constexpr uint8_t kUdpLite = 136;

inline constexpr uint16_t kEtherIpv4 = 0x0800;
inline constexpr uint16_t kEtherIpv6 = 0x86dd;
inline constexpr uint16_t kEtherVlan = 0x8100;
inline constexpr uint16_t kEtherArp = 0x0806;
inline constexpr uint16_t kEtherLlc = 0x0004;  // Linux's name for 802.3, which has a length and no type.

inline constexpr uint16_t kMaxEtherLength = 1500;  // In the place of a type.

inline constexpr size_t kLinkAddressSize = 6;
inline constexpr size_t kEthernetSize = 14;
inline constexpr size_t kIpv4Size = 20;  // Without options.
inline constexpr size_t kIpv6Size = 40;
inline constexpr size_t kFragmentHeaderSize = 8;
inline constexpr size_t kUdpSize = 8;
inline constexpr size_t kTcpSize = 20;  // Without options.

inline constexpr size_t kTcpFlagsAt = 13;
inline constexpr uint8_t kTcpFin = 0x01;
inline constexpr uint8_t kTcpPsh = 0x08;
inline constexpr uint8_t kTcpCwr = 0x80;

// Where a frame's parts are. Offsets count from the start of `body`, and lie within it or at its end.
struct Parsed {
  // The frame without link header, VLAN tags and padding: an IP packet to its stated length.
  Bytes body;

  // Its family is 0 if the frame is not IP or its IP header is malformed. The offsets are then 0.
  Connection connection;

  const uint8_t* link_source = nullptr;  // The sender's Ethernet address, if the link header has it.
  uint16_t ether_type = 0;
  uint8_t ttl = 0;
  bool cut = false;  // The frame ends before the IP packet's stated length.
  bool fragment = false;
  uint8_t zeros = 0;        // Taken for padding, and left off the end of a body that is not IP.
  uint32_t transport = 0;   // After the IP header and its extensions.
  uint32_t payload = 0;     // After the TCP or UDP header; else the same as `transport`.
  uint32_t checksum = 0;    // The TCP, UDP or ICMP checksum; 0 if none, or if it covers other fragments too.
  uint32_t final_dest = 0;  // The destination address that the checksum covers.
};

// Accepts any bytes, and reads none outside `frame`.
Parsed parse(Bytes frame, Link link = Link::kEthernet);

// The same for what follows a link header that gave this type.
Parsed parse_body(Bytes body, uint16_t ether_type);

// What an IP header says of fragments. An IPv6 packet that is whole has all zeros.
struct Fragment {
  uint32_t id = 0;
  uint32_t offset = 0;  // In bytes.
  bool more = false;
  bool forbidden = false;
  bool reserved = false;
};

// Needs an IP packet.
Fragment fragment_of(const Parsed& packet);

// Whether a cut IPv6 packet with extension headers ends before the first 8 bytes that follow them.
bool ends_in_extensions(const Parsed& packet);

// The value of an attribute in a frame of netfilter's log; empty if it has none.
inline constexpr uint16_t kNflogHeader = 1;
Bytes nflog_attribute(Bytes frame, uint16_t type);

}  // namespace cw::packet
