#pragma once

#include "packet/bytes.h"
#include "packet/parser.h"
#include "packet/sighting.h"

// The Network Service Header (RFC 8300). Each function lowers its service index, and each forwarder its TTL.
namespace cw::packet {

inline constexpr uint16_t kEtherNsh = 0x894f;

// A shorter frame's envelope has no room for the two.
inline bool has_service_header(const Parsed& packet) {
  return packet.ether_type == kEtherNsh && packet.body.size() >= 46 && packet.body[0] >> 6 == 0;
}

// The index takes the place of DSCP, which a function may change and a link may not.
inline Envelope service_counts(const uint8_t* header) {
  return header[7] << 8 | (load_be16(header) >> 6 & 0x3f);
}

inline void clear_service_counts(uint8_t* header) {
  store_be16(header, load_be16(header) & 0xf03f);
  header[7] = 0;
}

}  // namespace cw::packet
