#pragma once

#include <vector>

#include "packet/parser.h"

// The header fields that a normalizer may clear, and never set. They are those that Snort's normalizer
// clears.
namespace cw::packet {

inline constexpr uint8_t kTcpUrg = 0x20;
inline constexpr uint8_t kTcpEce = 0x40;

// Each `take` moves its fields out of a copy of a header, and leaves there what a normalizer would.
struct Scrubbable {
  // "Don't fragment", the reserved flag and the options.
  void take_ipv4(std::span<uint8_t> header);
  // The contents of hop-by-hop and destination headers. `headers` begins with the fixed one.
  void take_ipv6(std::span<uint8_t> headers);
  // The reserved bits, ECN's flags, and the urgent flag and pointer.
  void take_tcp(std::span<uint8_t> header);
  void take_echo_code(std::span<uint8_t> header);

  bool dont_fragment() const;

  // Whether each field of `left` is this one's, or cleared. An urgent pointer may also be cut back to the
  // end of `size` bytes of data, and a router may record itself in IPv4's options.
  bool may_become(const Scrubbable& left, uint8_t family, uint32_t size) const;

  bool operator==(const Scrubbable&) const = default;
  void keep(auto& snapshot) { snapshot(flags, number, options); }

  uint16_t flags = 0;            // TCP's twelve in their own places, and IPv4's above them.
  uint16_t number = 0;           // The urgent pointer, or a ping's code.
  std::vector<uint8_t> options;  // IPv4's, or all of IPv6's extension headers. None if they are blank.
};

}  // namespace cw::packet
