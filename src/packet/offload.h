#pragma once

#include "packet/checksum.h"
#include "packet/layers.h"
#include "packet/sighting.h"

namespace cw::packet {

// Whether the sender left this TCP or UDP checksum for a network card to finish. The field then
// holds the sum of the pseudo-header alone. A socket is not told so, and one damaged packet in 65,535 looks
// the same.
inline bool awaits_offload(const Parsed& packet) {
  const uint8_t proto = packet.connection.proto;
  if (packet.checksum == 0 || packet.cut || (proto != kTcp && proto != kUdp)) return false;
  return load<uint16_t>(&packet.body[packet.checksum]) == fold(sum_pseudo_header(packet));
}

// The same for the innermost packet of a frame with this health.
inline bool awaits_offload(const Parsed& outermost, Health health) {
  return (health == Health::kSpoilt || may_wrap(outermost)) && awaits_offload(layers_of(outermost).back());
}

}  // namespace cw::packet
