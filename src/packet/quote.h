#pragma once

#include <algorithm>

#include "packet/parser.h"

namespace cw::packet {

inline constexpr size_t kIcmpHeaderSize = 8;

// The packet that an ICMP error quotes. Its family is 0 if there is none.
inline Parsed quote_in(const Parsed& error) {
  return parse_body(error.body.subspan(std::min(error.transport + kIcmpHeaderSize, error.body.size())),
                    error.ether_type);
}

}  // namespace cw::packet
