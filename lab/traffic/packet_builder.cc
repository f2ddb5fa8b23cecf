#include "lab/traffic/packet_builder.h"

#include <algorithm>

#include "base/text.h"
#include "packet/checksum.h"
#include "packet/layers.h"
#include "packet/vxlan.h"

namespace cw::lab {
namespace {

using packet::store_be16;
using packet::store_be32;

constexpr size_t kVlanSize = 4;
constexpr size_t kFragmentHeaderSize = 8;
constexpr uint8_t kFragmentHeader = 44;

size_t link_size(const PacketSpec& spec) { return packet::kEthernetSize + (spec.vlan != 0 ? kVlanSize : 0); }

size_t ip_size(const PacketSpec& spec) {
  return spec.connection.family == 6 ? packet::kIpv6Size : packet::kIpv4Size;
}

size_t transport_size(const PacketSpec& spec) {
  const uint8_t proto = spec.connection.proto;
  if (proto == packet::kTcp) return 20;
  return proto == packet::kUdp || proto == packet::kIcmp || proto == packet::kIcmp6 ? 8 : 0;
}

void write_link(const PacketSpec& spec, uint8_t* out) {
  constexpr std::array<uint8_t, 12> kLocalAddresses{2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1};
  std::ranges::copy(kLocalAddresses, out);
  if (spec.vlan != 0) store_be32(out + 12, uint32_t{packet::kEtherVlan} << 16 | spec.vlan);
  store_be16(out + link_size(spec) - 2,
             spec.connection.family == 6 ? packet::kEtherIpv6 : packet::kEtherIpv4);
}

void write_ip(const PacketSpec& spec, size_t payload_size, uint8_t* out) {
  const Connection& connection = spec.connection;
  if (connection.family == 6) {
    store_be32(out, 6 << 28 | spec.traffic_class << 20);
    store_be32(out + 4, payload_size << 16 | connection.proto << 8 | spec.ttl);
    std::memcpy(out + 8, connection.src.data(), 16);
    std::memcpy(out + 24, connection.dest.data(), 16);
  } else {
    store_be32(out, 0x45 << 24 | spec.traffic_class << 16 | (packet::kIpv4Size + payload_size));
    store_be32(out + 4, uint32_t{spec.ip_id} << 16);
    store_be32(out + 8, uint32_t{spec.ttl} << 24 | connection.proto << 16);
    std::memcpy(out + 12, connection.src.data(), 4);
    std::memcpy(out + 16, connection.dest.data(), 4);
  }
}

void write_transport(const PacketSpec& spec, uint8_t* out) {
  const Connection& connection = spec.connection;
  const uint32_t ports = uint32_t{connection.src_port} << 16 | connection.dest_port;
  if (connection.proto == packet::kTcp) {
    constexpr uint32_t kWindow = 0xffff;
    store_be32(out, ports);
    store_be32(out + 4, spec.tcp_seq);
    store_be32(out + 8, spec.tcp_ack);
    store_be32(out + 12, 5 << 28 | spec.tcp_flags << 16 | kWindow);
    store_be32(out + 16, 0);
  } else if (connection.proto == packet::kUdp) {
    store_be32(out, ports);
    store_be32(out + 4, (8 + spec.payload.size()) << 16);
  } else if (transport_size(spec) != 0) {
    const uint32_t echo_request = connection.proto == packet::kIcmp ? 8 : 128;
    store_be32(out, echo_request << 24);
    store_be32(out + 4, spec.ip_id);
  }
}

Frame build_fragment(const PacketSpec& spec, Bytes piece, size_t offset, bool more) {
  const bool ipv6 = spec.connection.family == 6;
  const size_t size = piece.size() + (ipv6 ? kFragmentHeaderSize : 0);
  Frame frame(link_size(spec) + ip_size(spec) + size);
  uint8_t* ip = &frame[link_size(spec)];
  write_link(spec, frame.data());
  write_ip(spec, size, ip);
  if (ipv6) {
    ip[6] = kFragmentHeader;
    store_be32(ip + packet::kIpv6Size, uint32_t{spec.connection.proto} << 24 | offset | (more ? 1 : 0));
    store_be32(ip + packet::kIpv6Size + 4, spec.ip_id);
  } else {
    store_be16(ip + 6, offset / 8 | (more ? 0x2000 : 0));
  }
  std::ranges::copy_backward(piece, frame.end());
  fix_checksums(frame);
  return frame;
}

}  // namespace

Connection make_connection(uint8_t proto, std::string_view src, uint16_t src_port, std::string_view dest,
                           uint16_t dest_port) {
  const IpAddress from = *parse_ip(src);
  return {from.bytes, parse_ip(dest)->bytes, src_port, dest_port, proto, from.family};
}

size_t frame_size(const PacketSpec& spec) {
  return link_size(spec) + ip_size(spec) + transport_size(spec) + spec.payload.size();
}

size_t build_frame(const PacketSpec& spec, std::span<uint8_t> out) {
  const std::span<uint8_t> frame = out.first(frame_size(spec));
  uint8_t* ip = &frame[link_size(spec)];
  write_link(spec, frame.data());
  write_ip(spec, transport_size(spec) + spec.payload.size(), ip);
  write_transport(spec, ip + ip_size(spec));
  std::ranges::copy_backward(spec.payload, frame.end());
  fix_checksums(frame);
  return frame.size();
}

Frame build_frame(const PacketSpec& spec) {
  Frame frame(frame_size(spec));
  build_frame(spec, frame);
  return frame;
}

std::vector<Frame> build_fragments(const PacketSpec& spec, size_t piece) {
  const Frame whole = build_frame(spec);
  const Bytes segment = Bytes(whole).subspan(link_size(spec) + ip_size(spec));
  std::vector<Frame> fragments;
  for (size_t offset = 0; offset < segment.size(); offset += piece) {
    const size_t size = std::min(piece, segment.size() - offset);
    fragments.push_back(
        build_fragment(spec, segment.subspan(offset, size), offset, offset + size < segment.size()));
  }
  return fragments;
}

Frame wrap(Bytes frame, Wrapping wrapping, uint32_t id, const Connection& ends) {
  Frame header(packet::kVxlanSize);
  Connection outer = ends;
  outer.proto = packet::kUdp;
  if (wrapping == Wrapping::kMpls || wrapping == Wrapping::kPppoe) {
    const bool ipv6 = packet::load_be16(&frame[12]) == packet::kEtherIpv6;
    const Bytes ip = frame.subspan(packet::kEthernetSize);
    const bool mpls = wrapping == Wrapping::kMpls;
    header.assign(frame.begin(), frame.begin() + 12);
    header.resize(packet::kEthernetSize + (mpls ? 4 : 8));
    store_be16(&header[12], mpls ? 0x8847 : packet::kEtherPppoe);
    store_be32(&header[14], mpls ? id << 12 | 0x140 : 0x11 << 24 | id);
    if (!mpls) store_be32(&header[18], (ip.size() + 2) << 16 | (ipv6 ? 0x57 : 0x21));
    header.insert(header.end(), ip.begin(), ip.end());
    return header;
  }
  if (wrapping == Wrapping::kErspan) {
    outer.proto = packet::kGre;
    header.resize(16);
    store_be32(header.data(), 0x100088be);
    store_be32(&header[8], 1 << 28 | id);
  } else {
    packet::write_vxlan(header.data(), id);
    outer.dest_port = wrapping == Wrapping::kVxlan ? packet::kVxlanPort : packet::kGenevePort;
    if (wrapping == Wrapping::kGeneve) store_be32(header.data(), 0x6558);
  }
  header.insert(header.end(), frame.begin(), frame.end());
  return build_frame({.connection = outer, .payload = header});
}

void leave_checksum_to_offload(std::span<uint8_t> frame) {
  const packet::Parsed parsed = packet::parse(frame);
  packet::store(&frame[&parsed.body[parsed.checksum] - frame.data()],
                packet::fold(packet::sum_pseudo_header(parsed)));
}

void fix_checksums(std::span<uint8_t> frame, packet::Link link) {
  const packet::Parsed parsed = packet::parse(frame, link);
  packet::write_checksums(parsed, frame.data() + (parsed.body.data() - frame.data()));
}

}  // namespace cw::lab
