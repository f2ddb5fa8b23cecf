#include "packet/segmenter.h"

#include <algorithm>
#include <cassert>
#include <ranges>
#include <utility>

#include "packet/checksum.h"

namespace cw::packet {
namespace {

constexpr size_t kPppoeSize = 6;

bool is_ip(const Parsed& layer) { return layer.connection.family != 0; }

// The layers down to the merged one. None if there is no such packet.
Layers layers_to(Segmenter::Layer merged, const Parsed& outermost) {
  Layers layers = layers_of(outermost);
  if (merged == Segmenter::Layer::kInnermost) return layers;
  auto ip = std::ranges::find_if(layers, is_ip);
  if (ip == layers.end()) return {};
  if (merged == Segmenter::Layer::kTunnelled) {
    const auto tunnel = std::exchange(ip, std::find_if(ip + 1, layers.end(), is_ip));
    if (ip == layers.end()) {
      const std::optional<Parsed> inner = search_inside(*tunnel);
      layers.erase(tunnel + 1, layers.end());
      if (!inner || layers.size() == Layers::capacity()) return {};
      layers.push_back(*inner);
      return layers;
    }
  }
  layers.erase(ip + 1, layers.end());
  return layers;
}

bool can_cut(const Layers& layers) {
  const Parsed& merged = layers.back();
  const uint8_t proto = merged.connection.proto;
  const size_t least_header = proto == kTcp ? kTcpSize : kUdpSize;
  if ((proto != kTcp && proto != kUdp) || merged.payload < merged.transport + least_header) return false;
  return std::ranges::none_of(layers, [](const Parsed& layer) {
    const bool jumbo_option =
        layer.connection.family == 6 && layer.transport > kIpv6Size && load<uint16_t>(&layer.body[4]) == 0;
    return layer.cut || wrap_of(layer) == Wrap::kMirror || jumbo_option;
  });
}

// Makes the copy of a layer's headers in `packet` those of a packet of that size, with an IPv4 id that is
// `id_step` higher.
void rewrite(Parsed layer, std::span<uint8_t> packet, size_t id_step, bool is_tunnel) {
  uint8_t* start = packet.data();
  if (layer.ether_type == kEtherPppoe) store_be16(start + 4, packet.size() - kPppoeSize);
  if (layer.connection.family == 0) return;
  if (layer.connection.family == 4) {
    store_be16(start + 2, packet.size());
    store_be16(start + 4, load_be16(start + 4) + id_step);
  } else {
    store_be16(start + 4, packet.size() - kIpv6Size);
  }
  layer.body = packet;
  if (layer.connection.proto == kUdp) {
    store_be16(start + layer.transport + 4, packet.size() - layer.transport);
    layer.checksum = layer.transport + 6;
    if (is_tunnel && lacks_checksum(layer)) layer.checksum = 0;
  }
  if (has_gre_checksum(layer))
    write_checksum(start + layer.transport + 4, packet.subspan(layer.transport), 0);
  write_checksums(layer, start);
}

// Never to 0, which in UDP would mean that there is none.
void make_wrong(uint8_t* checksum) { store_be16(checksum, load_be16(checksum) == 1 ? 2 : 1); }

}  // namespace

std::optional<Segmenter> Segmenter::of(Bytes frame, size_t segment_size, Layer layer, Link link) {
  Segmenter segmenter;
  const Layers& layers = segmenter.layers_ = layers_to(layer, parse(frame, link));
  if (segment_size == 0 || layers.empty() || !can_cut(layers)) return std::nullopt;
  segmenter.payload_ = layers.back().body.subspan(layers.back().payload);
  segmenter.headers_ = frame.first(segmenter.payload_.data() - frame.data());
  segmenter.segment_size_ = segment_size;
  return segmenter;
}

void Segmenter::follow(Bytes second, ptrdiff_t start) {
  const auto kept = [&](const uint8_t& byte, uint8_t bits) {
    const size_t at = &byte - headers_.data() - start;
    return at < second.size() && ((second[at] ^ byte) & bits) == 0;
  };
  for (size_t depth = 0; depth < layers_.size(); ++depth)
    keeps_id_[depth] = layers_[depth].connection.family == 4 && kept(layers_[depth].body[5], 0xff);
  const Parsed& merged = layers_.back();
  keeps_cwr_ = merged.connection.proto == kTcp && kept(merged.body[merged.transport + kTcpFlagsAt], kTcpCwr);
}

bool Segmenter::cut_into_fragments() {
  const Parsed& whole = layers_.back();
  if (whole.connection.family != 4 || whole.connection.proto != kUdp || segment_size_ < kUdpSize)
    return false;
  payload_ = whole.body.subspan(whole.transport);
  headers_ = headers_.first(payload_.data() - headers_.data());
  return fragments_ = true;
}

std::span<uint8_t> Segmenter::write(size_t index, std::span<uint8_t> out) const {
  assert(index < count());
  const size_t offset = index * segment_size_;
  const Bytes piece = payload_.subspan(offset, std::min(segment_size_, payload_.size() - offset));
  assert(out.size() >= headers_.size() + piece.size());
  out = out.first(headers_.size() + piece.size());
  std::ranges::copy(piece, std::ranges::copy(headers_, out.begin()).out);

  const auto place_of = [&](const Parsed& layer) { return out.subspan(layer.body.data() - headers_.data()); };
  fragments_ ? write_fragment(index, place_of(layers_.back()))
             : write_segment(index, place_of(layers_.back()));
  for (size_t depth = layers_.size() - 1; depth-- > 0;)
    rewrite(layers_[depth], place_of(layers_[depth]), keeps_id_[depth] ? 0 : index, /*is_tunnel=*/true);
  return out;
}

void Segmenter::write_segment(size_t index, std::span<uint8_t> packet) const {
  const Parsed& merged = layers_.back();
  uint8_t* header = &packet[merged.transport];
  const bool is_tcp = merged.connection.proto == kTcp;
  if (is_tcp) {
    store_be32(header + 4, load_be32(header + 4) + index * segment_size_);
    if (index != 0 && !keeps_cwr_) header[kTcpFlagsAt] &= ~kTcpCwr;
    if (index + 1 != count()) header[kTcpFlagsAt] &= ~(kTcpFin | kTcpPsh);
  }
  rewrite(merged, packet, keeps_id_[layers_.size() - 1] ? 0 : index, /*is_tunnel=*/false);
  if (spoils_) make_wrong(header + (is_tcp ? 16 : 6));
}

void Segmenter::write_fragment(size_t index, std::span<uint8_t> packet) const {
  constexpr uint16_t kMoreFragments = 0x2000;
  const Parsed& whole = layers_.back();
  store_be16(&packet[2], packet.size());
  store_be16(&packet[6], index * segment_size_ / 8 | (index + 1 != count() ? kMoreFragments : 0));
  write_checksum(&packet[10], packet.first(whole.transport), 0);
  if (index != 0) return;
  uint8_t* checksum = &packet[whole.transport + 6];
  const uint64_t rest = sum_words(payload_.subspan(kUdpSize)) + sum_pseudo_header(whole);
  write_checksum(checksum, packet.subspan(whole.transport, kUdpSize), rest);
  if (load<uint16_t>(checksum) == 0) store_be16(checksum, 0xffff);
  if (spoils_) make_wrong(checksum);
}

void finish_checksums(std::span<uint8_t> frame, Link link) {
  Layers layers = layers_of(parse(frame, link));
  for (Parsed& layer : layers | std::views::reverse) {
    if (lacks_checksum(layer)) layer.checksum = 0;
    write_checksums(layer, frame.data() + (layer.body.data() - frame.data()));
  }
}

}  // namespace cw::packet
