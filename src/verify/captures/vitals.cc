#include "verify/captures/vitals.h"

#include "packet/digester.h"
#include "packet/offload.h"
#include "verify/captures/habit.h"

namespace cw::verify {
namespace {

using packet::fold;
using packet::kRightSum;
using packet::load;
using packet::Parsed;
using packet::sum_words;

Checksum header_of(const Parsed& layer) {
  if (layer.connection.family != 4 || fold(sum_words(layer.body.first(layer.transport))) == kRightSum)
    return Checksum::kRight;
  return load<uint16_t>(&layer.body[10]) == 0 ? Checksum::kUnfinished : Checksum::kWrong;
}

// Linux leaves the pseudo-header's sum for the card. Other systems leave zeros, or leave out the length.
bool is_unfinished(const Parsed& layer) {
  if (layer.connection.proto != packet::kTcp && layer.connection.proto != packet::kUdp) return false;
  Parsed without_length = layer;
  without_length.transport = layer.body.size();
  const uint16_t field = load<uint16_t>(&layer.body[layer.checksum]);
  return field == 0 || awaits_offload(layer) || field == fold(sum_pseudo_header(without_length));
}

Checksum transport_of(const Parsed& layer) {
  if (layer.cut || layer.fragment) return Checksum::kUnchecked;
  const Bytes segment = layer.body.subspan(layer.transport);
  if (has_gre_checksum(layer))
    return fold(sum_words(segment)) == kRightSum ? Checksum::kRight : Checksum::kWrong;
  if (layer.checksum == 0) return Checksum::kRight;
  const bool right = lacks_checksum(layer) ? layer.connection.family == 4
                                           : fold(sum_words(segment) + sum_pseudo_header(layer)) == kRightSum;
  return right ? Checksum::kRight : is_unfinished(layer) ? Checksum::kUnfinished : Checksum::kWrong;
}

}  // namespace

size_t length_field(const Parsed& packet) {
  return packet::load_be16(&packet.body[packet.connection.family == 4 ? 2 : 4]);
}

size_t stated_size(const Parsed& packet) {
  if (!packet.cut) return packet.body.size();
  return length_field(packet) + (packet.connection.family == 4 ? 0 : packet::kIpv6Size);
}

bool is_oversized(const Parsed& packet) {
  return packet.connection.family != 0 && stated_size(packet) > packet::kMaxEtherLength;
}

Vitals Vitals::of(const Parsed& layer) {
  if (layer.connection.family == 0) return {};
  return {.ttl = packet::health_of_ttl(layer.ttl),
          .checksums = {header_of(layer), transport_of(layer)},
          .proto = layer.connection.proto,
          .oversized = is_oversized(layer),
          .source = static_cast<uint32_t>(hash_of(layer.connection.src))};
}

}  // namespace cw::verify
