#include "captures/vitals.h"

#include "captures/habit.h"
#include "packet/digester.h"
#include "packet/offload.h"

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

std::optional<Filler> filler_of(const Parsed& layer) {
  if (layer.checksum == 0 ||
      (layer.connection.proto != packet::kTcp && layer.connection.proto != packet::kUdp))
    return std::nullopt;
  const uint16_t field = load<uint16_t>(&layer.body[layer.checksum]);
  if (field == 0) return Filler::kZero;
  Parsed without_length = layer;
  without_length.transport = layer.body.size();
  if (field == fold(sum_pseudo_header(without_length))) return Filler::kSumWithoutLength;
  return awaits_offload(layer) ? std::optional(Filler::kSum) : std::nullopt;
}

Checksum transport_of(const Parsed& layer) {
  if (layer.cut || layer.fragment) return Checksum::kUnchecked;
  const Bytes segment = layer.body.subspan(layer.transport);
  if (has_gre_checksum(layer))
    return fold(sum_words(segment)) == kRightSum ? Checksum::kRight : Checksum::kWrong;
  if (layer.checksum == 0) return Checksum::kRight;
  const bool right = lacks_checksum(layer) ? layer.connection.family == 4
                                           : fold(sum_words(segment) + sum_pseudo_header(layer)) == kRightSum;
  return right ? Checksum::kRight : filler_of(layer) ? Checksum::kUnfinished : Checksum::kWrong;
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
  const Checksum transport = transport_of(layer);
  return {
      .ttl = packet::health_of_ttl(layer.ttl),
      .checksums = {header_of(layer), transport},
      .filler = (transport == Checksum::kUnfinished ? filler_of(layer) : std::nullopt).value_or(Filler::kSum),
      .omitted = transport == Checksum::kRight && layer.checksum != 0 && lacks_checksum(layer),
      .proto = layer.connection.proto,
      .oversized = is_oversized(layer),
      .source = static_cast<uint32_t>(hash_of(layer.connection.src))};
}

}  // namespace cw::verify
