#include "kernel/unfinished.h"

#include <sys/utsname.h>

#include <algorithm>
#include <cstring>

#include "packet/offload.h"
#include "packet/segmenter.h"

namespace cw::kernel {
namespace {

using packet::Parsed;

uint8_t* writable(const Parsed& layer, size_t at, std::span<uint8_t> frame) {
  return &frame[layer.body.data() - frame.data() + at];
}

// The field holds the sum of the pseudo-header, which the transport's own bytes do not have.
void finish_from_field(const Parsed& layer, size_t at, std::span<uint8_t> frame) {
  finish_checksum({writable(layer, layer.transport, frame), layer.body.size() - layer.transport},
                  at - layer.transport);
}

// A tunnel's checksum around an unfinished one has been worked out as if that were finished.
bool finish_if_the_rest_agree(std::span<const Parsed> tunnels, const Parsed& layer,
                              std::span<uint8_t> frame) {
  if (!packet::awaits_offload(layer)) return false;
  const auto seed = packet::load<uint16_t>(&layer.body[layer.checksum]);
  finish_from_field(layer, layer.checksum, frame);
  const auto disagrees = [](const Parsed& tunnel) {
    return packet::awaits_offload(tunnel) && !packet::has_right_transport_checksum(tunnel);
  };
  if (std::ranges::none_of(tunnels, disagrees)) return true;
  packet::store(writable(layer, layer.checksum, frame), seed);
  return false;
}

// SCTP's and GRE's are 0 until they are finished.
bool finish_if_zero(const Parsed& layer, std::span<uint8_t> frame) {
  const Bytes header = layer.body.subspan(layer.transport);
  if (packet::has_gre_checksum(layer) && packet::load<uint16_t>(&header[4]) == 0) {
    finish_from_field(layer, layer.transport + 4, frame);
    return true;
  }
  if (layer.connection.proto != packet::kSctp || layer.fragment || header.size() < packet::kSctpSize ||
      packet::load<uint32_t>(&header[8]) != 0)
    return false;
  packet::write_sctp_checksum({writable(layer, layer.transport, frame), header.size()});
  return true;
}

bool finish_any(const packet::Layers& layers, std::span<uint8_t> frame) {
  for (size_t depth = layers.size(); depth-- > 0;) {
    if (finish_if_the_rest_agree({layers.data(), depth}, layers[depth], frame)) return true;
    if (finish_if_zero(layers[depth], frame)) return true;
  }
  return false;
}

}  // namespace

ZeroLengths ZeroLengths::of_this_kernel() {
  utsname system{};
  uname(&system);
  return {strverscmp(system.release, "6.3") >= 0, strverscmp(system.release, "7.0") >= 0};
}

bool states_its_length(const packet::Layers& layers, Bytes frame, ZeroLengths taken) {
  if (layers.back().connection.proto != packet::kTcp) taken = {};
  return std::ranges::all_of(layers, [&](const Parsed& layer) {
    if (layer.connection.family == 0) return true;
    const bool ipv4 = layer.connection.family == 4;
    const bool stated = packet::load<uint16_t>(&layer.body[ipv4 ? 2 : 4]) != 0;
    return !layer.cut && layer.body.data() + layer.body.size() == frame.data() + frame.size() &&
           (stated || (ipv4 ? taken.ipv4 : taken.ipv6));
  });
}

// Linux works each piece's checksum out from the frame's field, so a wrong one there spoils them all.
bool has_sound_checksums(const Parsed& layer, bool is_tunnel, uint8_t flags) {
  const uint8_t proto = layer.connection.proto;
  if (!packet::has_right_ip_checksum(layer)) return false;
  if (proto != packet::kTcp && proto != packet::kUdp) return true;
  if (layer.checksum == 0) return false;  // The UDP length is wrong.
  if ((flags & Record::kChecked) != 0 || (is_tunnel && packet::lacks_checksum(layer))) return true;
  return (flags & Record::kUnfinished) != 0 ? packet::awaits_offload(layer)
                                            : packet::has_right_transport_checksum(layer);
}

void finish_checksum(std::span<uint8_t> covered, size_t at) {
  const uint16_t checksum = ~packet::fold(packet::sum_words(covered));
  packet::store<uint16_t>(&covered[at], checksum != 0 ? checksum : 0xffff);
}

void finish_checksum(packet::Layers layers, std::span<uint8_t> frame) {
  if (finish_any(layers, frame)) return;
  const Parsed last = layers.back();
  if (const std::optional<Parsed> inner = packet::search_inside(last);
      inner && layers.size() < packet::Layers::capacity()) {
    layers.push_back(*inner);
    if (finish_any(layers, frame)) return;
  }
  // No field is as a sender leaves it, so the card will make a wrong checksum.
  if (last.checksum != 0 && !last.cut) finish_from_field(last, last.checksum, frame);
}

}  // namespace cw::kernel
