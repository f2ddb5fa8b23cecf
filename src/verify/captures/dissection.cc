#include "verify/captures/dissection.h"

#include <boost/crc.hpp>

#include "packet/offload.h"

namespace cw::verify {
namespace {

using packet::Link;
using packet::load;
using packet::Parsed;
using packet::Wrap;

uint64_t hash_bytes(Bytes bytes) { return boost::hash_range(bytes.begin(), bytes.end()); }

// A frame that is not IP may state no length, so its check sequence is told by being right.
Bytes without_check_sequence(Bytes frame) {
  constexpr size_t kSize = 4;
  if (frame.size() < packet::kEthernetSize + kSize) return frame;
  const Bytes rest = frame.first(frame.size() - kSize);
  boost::crc_32_type crc;
  crc.process_bytes(rest.data(), rest.size());
  return crc.checksum() == load<uint32_t>(&frame[rest.size()]) ? rest : frame;
}

uint64_t vantage_of(const packet::CapturedFrame& frame) {
  constexpr uint8_t kOutgoing = 4;
  const Bytes bytes = frame.bytes;
  uint64_t place = 0;
  if (frame.link == Link::kSll && bytes.size() > 1) place = bytes[1] == kOutgoing ? 1 : 0;
  if (frame.link == Link::kSll2 && bytes.size() > 10)
    place = hash_of(load<uint32_t>(&bytes[4]), bytes[10] == kOutgoing);
  if (frame.link == Link::kNflog) {
    const Bytes header = packet::nflog_attribute(bytes, packet::kNflogHeader);
    if (header.size() > 2) place = hash_of(load<uint16_t>(&bytes[2]), header[2]);  // The group and the hook.
  }
  return hash_of(frame.interface, place);
}

// Linux leaves the pseudo-header's sum for the card. Other systems leave zeros, or leave out the length.
bool is_unfinished(const Parsed& packet) {
  const uint8_t proto = packet.connection.proto;
  if (packet.connection.family == 4 && load<uint16_t>(&packet.body[10]) == 0) return true;
  if (packet.checksum == 0 || (proto != packet::kTcp && proto != packet::kUdp)) return false;
  Parsed without_length = packet;
  without_length.transport = packet.body.size();
  const uint16_t field = load<uint16_t>(&packet.body[packet.checksum]);
  return field == 0 || awaits_offload(packet, Health::kSpoilt) ||
         field == packet::fold(sum_pseudo_header(without_length));
}

// Whether the capture's end falls inside the packet, and not in padding or a trailer.
bool ends_inside(const Parsed& packet) {
  constexpr size_t kArpSize = 28;
  if (packet.connection.family != 0)
    return packet.cut || load<uint16_t>(&packet.body[packet.connection.family == 4 ? 2 : 4]) == 0;
  return packet.ether_type != packet::kEtherLlc &&
         (packet.ether_type != packet::kEtherArp || packet.body.size() < kArpSize);
}

}  // namespace

Dissected::Dissected(const packet::CapturedFrame& frame, const packet::Digester& digester)
    : bytes(frame.bytes.begin(), frame.bytes.end()),
      vantage(vantage_of(frame)),
      clock(frame.time),
      lost_before(frame.lost_before) {
  packet::Layers layers = packet::layers_of(packet::parse(bytes, frame.link));
  if (layers.back().connection.family == 0 && frame.link == Link::kEthernet)
    layers = packet::layers_of(packet::parse(without_check_sequence(bytes)));
  outer = inner = layers.back();

  // Netfilter's log and a switch's mirror cut a packet before it is captured, and some tools lose its wire
  // size.
  bool cut_by_copying = frame.link == Link::kNflog || frame.fills_snap_length;
  for (auto layer = layers.begin(); layer + 1 != layers.end(); ++layer) {
    const Wrap wrap = wrap_of(*layer);
    if (wrap == Wrap::kLink) continue;
    const Connection& ends = layer->connection;
    wrapping = hash_of(wrapping, ends.src, ends.dest, wrap);
    cut_by_copying |= wrap == Wrap::kMirror;
    if (wrap == Wrap::kMirror) continue;
    if (tunnels.empty()) outer = *layer;
    const auto is_ip = [](const Parsed& each) { return each.connection.family != 0; };
    add_tunnel(*layer, *std::find_if(layer + 1, layers.end() - 1, is_ip), digester);
  }
  snapped =
      (frame.wire_size > bytes.size() && (ends_inside(inner) || outer.cut)) || (cut_by_copying && inner.cut);
  const bool says_ip = inner.ether_type == packet::kEtherIpv4 || inner.ether_type == packet::kEtherIpv6;
  opaque = snapped && (wrap_of(inner) != Wrap::kNone || (says_ip && inner.connection.family == 0));

  const packet::Digested digested = digester.digest(inner);
  digest = digested.digest;
  tag = digested.tag;
  chatter = digested.chatter;
  health = std::min(digested.health, Health::kDead);  // An offload may have hidden which it was before.
  unfinished = health == Health::kDead && inner.ttl > 1 && is_unfinished(inner);
  if (inner.link_source != nullptr) sender = hash_bytes({inner.link_source, packet::kLinkAddressSize});
}

void Dissected::add_tunnel(const Parsed& tunnel, const Parsed& inside, const packet::Digester& digester) {
  const Health state = std::min(digester.digest(tunnel).health, Health::kDead);
  if (state != Health::kDead || tunnel.ttl <= 1 || !is_unfinished(tunnel))
    tunnel_health = std::max(tunnel_health, state);

  std::vector<uint8_t> header(tunnel.body.data(), inside.body.data());
  const Bytes trailer = tunnel.body.subspan(header.size() + inside.body.size());
  Parsed around = tunnel;
  around.body = header;
  constexpr uint8_t kGreHasChecksum = 0x80;
  if (tunnel.connection.proto == packet::kGre && (header[tunnel.transport] & kGreHasChecksum) != 0)
    packet::store<uint16_t>(&header[tunnel.transport + 4], 0);
  const uint64_t whole = hash_of(digester.digest(around).digest, hash_bytes(trailer));
  if (tunnel.connection.family == 4) packet::store<uint16_t>(&header[2], 0);
  packet::store<uint16_t>(&header[4], 0);
  if (tunnel.connection.proto == packet::kUdp) packet::store<uint16_t>(&header[tunnel.transport + 4], 0);
  tunnels.push_back({hash_of(tunnel.connection.src), hash_of(tunnel.connection.dest),
                     digester.digest(around).digest, whole});
}

Digest Dissected::digest_of_first(size_t size, const packet::Digester& digester) const {
  const Bytes first = inner.body.first(std::min(size, inner.body.size()));
  if (inner.connection.family == 0) return hash_bytes(first);
  if (first.size() == inner.body.size() && !inner.cut) return digest;
  // Half a checksum would not be known for one, and so would be covered.
  const size_t checksum = inner.transport + (inner.connection.proto == packet::kTcp   ? 16
                                             : inner.connection.proto == packet::kUdp ? 6
                                                                                      : 2);
  const size_t kept = first.size() == checksum + 1 ? checksum : first.size();
  return digester.digest(packet::parse_body(first.first(kept), inner.ether_type)).digest;
}

}  // namespace cw::verify
