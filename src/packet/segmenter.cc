#include "packet/segmenter.h"

#include <algorithm>
#include <cassert>
#include <ranges>

#include "packet/checksum.h"

namespace cw::packet {
namespace {

constexpr size_t kPppoeSize = 6;

bool can_cut(const Layers& layers) {
  const Parsed& merged = layers.back();
  const uint8_t proto = merged.connection.proto;
  const size_t least_header = proto == kTcp ? kTcpSize : kUdpSize;
  if ((proto != kTcp && proto != kUdp) || merged.payload < merged.transport + least_header) return false;
  return std::ranges::none_of(layers, [](const Parsed& layer) {
    const bool jumbo_option =
        layer.connection.family == 6 && layer.transport > kIpv6Size && load<uint16_t>(&layer.body[4]) == 0;
    return layer.cut || layer.connection.proto == kGre || jumbo_option;
  });
}

// Makes the copy of a layer's headers at `start` those of packet `index`, which has `size` bytes from there.
void rewrite(Parsed layer, uint8_t* start, size_t size, size_t index, bool is_tunnel) {
  if (layer.ether_type == kEtherPppoe) store_be16(start + 4, size - kPppoeSize);
  if (layer.connection.family == 0) return;
  if (layer.connection.family == 4) {
    store_be16(start + 2, size);
    store_be16(start + 4, load_be16(start + 4) + index);
  } else {
    store_be16(start + 4, size - kIpv6Size);
  }
  layer.body = {start, size};
  if (layer.connection.proto == kUdp) {
    store_be16(start + layer.transport + 4, size - layer.transport);
    layer.checksum = layer.transport + 6;
    if (is_tunnel && lacks_checksum(layer)) layer.checksum = 0;
  }
  write_checksums(layer, start);
}

}  // namespace

std::optional<Segmenter> Segmenter::of(Bytes frame, size_t segment_size, Layer layer, Link link) {
  Segmenter segmenter;
  Layers& layers = segmenter.layers_;
  layers = layers_of(parse(frame, link));
  if (layer == Layer::kOutermost) {
    const auto is_ip = [](const Parsed& each) { return each.connection.family != 0; };
    if (const auto ip = std::ranges::find_if(layers, is_ip); ip != layers.end())
      layers.erase(ip + 1, layers.end());
  }
  if (segment_size == 0 || !can_cut(layers)) return std::nullopt;
  segmenter.payload_ = layers.back().body.subspan(layers.back().payload);
  segmenter.headers_ = frame.first(segmenter.payload_.data() - frame.data());
  segmenter.segment_size_ = segment_size;
  return segmenter;
}

std::span<uint8_t> Segmenter::write(size_t index, std::span<uint8_t> out) const {
  assert(index < count());
  const size_t offset = index * segment_size_;
  const Bytes piece = payload_.subspan(offset, std::min(segment_size_, payload_.size() - offset));
  assert(out.size() >= headers_.size() + piece.size());
  out = out.first(headers_.size() + piece.size());
  std::ranges::copy(piece, std::ranges::copy(headers_, out.begin()).out);

  const auto place_of = [&](const Parsed& layer) { return out.subspan(layer.body.data() - headers_.data()); };
  if (const Parsed& merged = layers_.back(); merged.connection.proto == kTcp) {
    uint8_t* tcp = &place_of(merged)[merged.transport];
    store_be32(tcp + 4, load_be32(tcp + 4) + offset);
    if (index != 0) tcp[kTcpFlagsAt] &= ~kTcpCwr;
    if (index + 1 != count()) tcp[kTcpFlagsAt] &= ~(kTcpFin | kTcpPsh);
  }
  for (const Parsed& layer : layers_ | std::views::reverse) {
    const std::span<uint8_t> place = place_of(layer);
    const bool is_tunnel = &layer != &layers_.back();
    rewrite(layer, place.data(), place.size(), keeps_ip_id_ && !is_tunnel ? 0 : index, is_tunnel);
  }
  return out;
}

void finish_checksums(std::span<uint8_t> frame, Link link) {
  Layers layers = layers_of(parse(frame, link));
  for (Parsed& layer : layers | std::views::reverse) {
    if (lacks_checksum(layer)) layer.checksum = 0;
    write_checksums(layer, frame.data() + (layer.body.data() - frame.data()));
  }
}

}  // namespace cw::packet
