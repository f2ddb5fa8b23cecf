#pragma once

#include "packet/checksum.h"
#include "packet/layers.h"
#include "packet/sighting.h"

namespace cw::packet {

// Whether the sender left the innermost TCP or UDP checksum for a network card to finish. The field then
// holds the sum of the pseudo-header alone. A socket is not told so, and one damaged packet in 65,535 looks
// the same.
inline bool awaits_offload(const Parsed& outermost, Health health) {
  if (health != Health::kDead && !may_wrap(outermost)) return false;
  const Parsed packet = layers_of(outermost).back();
  const uint8_t proto = packet.connection.proto;
  if (packet.checksum == 0 || packet.cut || (proto != kTcp && proto != kUdp)) return false;
  return load<uint16_t>(&packet.body[packet.checksum]) == fold(sum_pseudo_header(packet));
}

}  // namespace cw::packet
