#include "packet/segmenter.h"

#include <algorithm>
#include <boost/crc.hpp>
#include <cassert>
#include <numeric>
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

bool are_whole(const Layers& layers) {
  return std::ranges::none_of(layers, [](const Parsed& layer) {
    const bool jumbo_option =
        layer.connection.family == 6 && layer.transport > kIpv6Size && load<uint16_t>(&layer.body[4]) == 0;
    return layer.cut || wrap_of(layer) == Wrap::kMirror || jumbo_option;
  });
}

bool can_cut(const Layers& layers) {
  const Parsed& merged = layers.back();
  const uint8_t proto = merged.connection.proto;
  const size_t least_header = proto == kTcp ? kTcpSize : kUdpSize;
  return (proto == kTcp || proto == kUdp) && merged.payload >= merged.transport + least_header &&
         are_whole(layers);
}

void resize_ip(const Parsed& layer, uint8_t* copy, size_t size, size_t id_step) {
  if (layer.connection.family == 4) {
    store_be16(copy + 2, size);
    store_be16(copy + 4, load_be16(&layer.body[4]) + id_step);
  } else {
    store_be16(copy + 4, size - kIpv6Size);
  }
}

// Makes the copy of a layer's headers in `packet` those of a packet of that size, with an IPv4 id that is
// `id_step` higher.
void rewrite(Parsed layer, std::span<uint8_t> packet, size_t id_step, bool is_tunnel) {
  uint8_t* start = packet.data();
  if (layer.ether_type == kEtherPppoe) store_be16(start + 4, packet.size() - kPppoeSize);
  if (layer.connection.family == 0) return;
  resize_ip(layer, start, packet.size(), id_step);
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

std::optional<Segmenter> Segmenter::of_sctp(Bytes frame, std::span<const uint16_t> sizes) {
  Segmenter segmenter;
  const Layers& layers = segmenter.layers_ = layers_of(parse(frame));
  const Parsed& merged = layers.back();
  if ((merged.connection.proto != kSctp && merged.connection.proto != kUdp) || merged.fragment ||
      sizes.empty() || merged.body.size() < merged.payload + kSctpSize || !are_whole(layers))
    return std::nullopt;
  segmenter.payload_ = merged.body.subspan(merged.payload + kSctpSize);
  segmenter.headers_ = frame.first(segmenter.payload_.data() - frame.data());
  const size_t sum = std::accumulate(sizes.begin(), sizes.end(), size_t{0});
  const size_t headers = sum - segmenter.payload_.size();
  if (sum < segmenter.payload_.size() || headers % sizes.size() != 0 ||
      std::ranges::min(sizes) < headers / sizes.size())
    return std::nullopt;
  segmenter.sctp_sizes_ = sizes;
  segmenter.sctp_headers_ = headers / sizes.size();
  return segmenter;
}

size_t Segmenter::count() const {
  if (!sctp_sizes_.empty()) return sctp_sizes_.size();
  return payload_.empty() ? 1 : (payload_.size() - 1) / segment_size_ + 1;
}

RaisedId Segmenter::raised_id(size_t index) const {
  const Parsed& merged = layers_.back();
  const size_t at = merged.body.data() + 4 - headers_.data();
  if (merged.connection.family != 4 || merged.connection.proto != kUdp || fragments_ ||
      !sctp_sizes_.empty() || keeps_id_[layers_.size() - 1] || at > UINT16_MAX)
    return {};
  return {static_cast<uint16_t>(index), static_cast<uint16_t>(at)};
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
  const bool has_extensions = whole.connection.family == 6 && whole.transport != kIpv6Size;
  if (has_extensions || whole.connection.proto != kUdp || segment_size_ < kUdpSize) return false;
  payload_ = whole.body.subspan(whole.transport);
  headers_ = headers_.first(payload_.data() - headers_.data());
  return fragments_ = true;
}

Bytes Segmenter::piece(size_t index) const {
  if (sctp_sizes_.empty()) {
    const size_t offset = index * segment_size_;
    return payload_.subspan(offset, std::min(segment_size_, payload_.size() - offset));
  }
  const size_t before = std::accumulate(sctp_sizes_.begin(), sctp_sizes_.begin() + index, size_t{0});
  return payload_.subspan(before - index * sctp_headers_, sctp_sizes_[index] - sctp_headers_);
}

size_t Segmenter::size(size_t index) const {
  const bool has_fragment_header = fragments_ && layers_.back().connection.family == 6;
  return headers_.size() + (has_fragment_header ? kFragmentHeaderSize : 0) + piece(index).size();
}

std::span<uint8_t> Segmenter::write(size_t index, std::span<uint8_t> out) const {
  assert(index < count());
  const Bytes own = piece(index);
  assert(out.size() >= size(index));
  out = out.first(size(index));
  std::copy_n(headers_.data(), headers_.size(), out.data());
  std::copy_n(own.data(), own.size(), out.last(own.size()).data());

  const auto place_of = [&](const Parsed& layer) { return out.subspan(layer.body.data() - headers_.data()); };
  if (fragments_) {
    write_fragment(index, place_of(layers_.back()));
  } else if (!sctp_sizes_.empty()) {
    write_sctp_checksum(out.last(kSctpSize + own.size()));
    rewrite(layers_.back(), place_of(layers_.back()), index, /*is_tunnel=*/true);
  } else {
    write_segment(index, place_of(layers_.back()));
  }
  for (size_t depth = layers_.size() - 1; depth-- > 0;)
    rewrite(layers_[depth], place_of(layers_[depth]), keeps_id_[depth] ? 0 : index, /*is_tunnel=*/true);
  return out;
}

bool Segmenter::is_plain_tcp() const {
  const Parsed& merged = layers_.back();
  return layers_.size() == 1 && merged.connection.proto == kTcp && !may_wrap(merged) && !spoils_ &&
         merged.payload <= kLongestPlainHeader && merged.payload + segment_size_ <= UINT16_MAX;
}

Parsed Segmenter::write_header(size_t index, std::span<uint8_t, kLongestPlainHeader> out) const {
  Parsed header = layers_.back();
  assert(header.payload <= out.size());
  std::copy_n(header.body.data(), header.payload, out.data());
  resize_ip(header, out.data(), header.payload + piece(index).size(), keeps_id_[0] ? 0 : index);
  number_segment(index, &out[header.transport]);
  header.body = out.first(header.payload);
  return header;
}

Segmenter Segmenter::in_copy(Bytes copy) const {
  assert(is_plain_tcp() && copy.size() == frame().size());
  std::optional<Segmenter> moved = of(copy, segment_size_, Layer::kOutermost);
  assert(moved);
  moved->keeps_id_ = keeps_id_;
  moved->keeps_cwr_ = keeps_cwr_;
  return *moved;
}

bool Segmenter::is_cut_like(const Segmenter& other) const {
  const auto rules = [](const Segmenter& each) {
    const Parsed& tcp = each.layers_.back();
    return std::tuple(each.segment_size_, each.keeps_id_[0], each.keeps_cwr_,
                      tcp.body[tcp.transport + kTcpFlagsAt]);
  };
  return rules(*this) == rules(other) && std::ranges::equal(payload_, other.payload_);
}

void Segmenter::number_segment(size_t index, uint8_t* tcp) const {
  const size_t offset = index * segment_size_;
  store_be32(tcp + 4, load_be32(tcp + 4) + offset);
  if (index != 0 && !keeps_cwr_) tcp[kTcpFlagsAt] &= ~kTcpCwr;
  if (offset + segment_size_ < payload_.size()) tcp[kTcpFlagsAt] &= ~(kTcpFin | kTcpPsh);
}

void Segmenter::write_segment(size_t index, std::span<uint8_t> packet) const {
  const Parsed& merged = layers_.back();
  uint8_t* header = &packet[merged.transport];
  const bool is_tcp = merged.connection.proto == kTcp;
  if (is_tcp) number_segment(index, header);
  rewrite(merged, packet, keeps_id_[layers_.size() - 1] ? 0 : index, /*is_tunnel=*/false);
  if (spoils_) make_wrong(header + (is_tcp ? 16 : 6));
}

void Segmenter::write_fragment(size_t index, std::span<uint8_t> packet) const {
  constexpr uint16_t kMoreFragments = 0x2000;
  constexpr uint8_t kFragmentHeader = 44;
  const Parsed& whole = layers_.back();
  const bool more = index + 1 != count();
  if (whole.connection.family == 4) {
    store_be16(&packet[2], packet.size());
    store_be16(&packet[6], index * segment_size_ / 8 | (more ? kMoreFragments : 0));
    write_checksum(&packet[10], packet.first(whole.transport), 0);
  } else {
    store_be16(&packet[4], packet.size() - kIpv6Size);
    store<uint64_t>(&packet[kIpv6Size], 0);
    packet[kIpv6Size] = std::exchange(packet[6], kFragmentHeader);
    store_be16(&packet[kIpv6Size + 2], index * segment_size_ | (more ? 1 : 0));
  }
  if (index != 0) return;
  const std::span<uint8_t> udp = packet.last(piece(0).size());
  uint8_t* checksum = &udp[6];
  const uint64_t rest = sum_words(payload_.subspan(kUdpSize)) + sum_pseudo_header(whole);
  write_checksum(checksum, udp.first(kUdpSize), rest);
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

void write_sctp_checksum(std::span<uint8_t> packet) {
  store<uint32_t>(&packet[8], 0);
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> crc32c;
  crc32c.process_bytes(packet.data(), packet.size());
  store<uint32_t>(&packet[8], crc32c.checksum());
}

}  // namespace cw::packet
