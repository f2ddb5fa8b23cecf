#include "kernel/frames.h"

#include <array>
#include <cassert>

#include "packet/offload.h"

namespace cw::kernel {
namespace {

using packet::kVxlanSize;
using packet::Parsed;

static_assert(offsetof(Record, vxlan) + kVxlanSize == sizeof(Record));

const uint8_t* end_of(Bytes bytes) { return bytes.data() + bytes.size(); }

// A merged packet's header gives the length of it all. That of a train's first datagram gives only its own.
bool fills(const Parsed& packet, Bytes bytes) {
  return packet.connection.family != 0 && !packet.cut && end_of(packet.body) == end_of(bytes);
}

// As IP and UDP will check it. Only a card's word, or the sender's own host's, spares the checksum.
bool is_sound(const Parsed& outer, const Record& record) {
  const Bytes udp = outer.body.subspan(outer.transport);
  if (outer.connection.proto != packet::kUdp || outer.cut || udp.size() < packet::kUdpSize + kVxlanSize)
    return false;
  if (outer.connection.family == 4 &&
      packet::fold(packet::sum_words(outer.body.first(outer.transport))) != packet::kRightSum) {
    return false;
  }
  if (record.segment_size != 0) return true;
  if (packet::load_be16(&udp[4]) != udp.size()) return false;
  return (record.flags & (Record::kUnfinished | Record::kChecked)) != 0 ||
         packet::load<uint16_t>(&udp[6]) == 0 ||
         packet::fold(packet::sum_words(udp) + packet::sum_pseudo_header(outer)) == packet::kRightSum;
}

}  // namespace

Frames::Outcome Frames::read(const Record& record, Nanos time, std::vector<tap::Arrival>& out) {
  const Bytes whole(reinterpret_cast<const uint8_t*>(&record), sizeof record + record.size);
  if (record.form == Record::kPlain) {
    return read_datagram(record, {with_vlan_tag(record, whole.subspan(offsetof(Record, vxlan))), time},
                         (record.flags & Record::kUnfinished) != 0, out);
  }
  Bytes bytes = whole.subspan(sizeof record);
  if (record.form == Record::kTunnel) return read_tunnel(record, bytes, time, out);
  assert(record.segment_size > 0);
  for (; bytes.size() > record.segment_size; bytes = bytes.subspan(record.segment_size))
    out.push_back({bytes.first(record.segment_size), time});
  out.push_back({bytes, time});
  return Outcome::kRead;
}

Frames::Outcome Frames::read_tunnel(const Record& record, Bytes frame, Nanos time,
                                    std::vector<tap::Arrival>& out) {
  const Parsed outer = packet::parse(frame);
  if (!is_sound(outer, record)) return record.segment_size == 0 ? Outcome::kDamaged : Outcome::kUnreadable;
  // A card finishes one checksum. If that is the tunnel's, the frame inside is as it will stay.
  const bool unfinished = (record.flags & Record::kUnfinished) != 0 && !packet::awaits_offload(outer);
  return read_datagram(record, {outer.body.subspan(outer.transport + packet::kUdpSize), time}, unfinished,
                       out);
}

Frames::Outcome Frames::read_datagram(const Record& record, const tap::Arrival& arrival, bool unfinished,
                                      std::vector<tap::Arrival>& out) {
  const Bytes frame = arrival.datagram.subspan(kVxlanSize);
  if (record.segment_size == 0) {
    if (IpIds::may_tell(frame)) [[unlikely]]
      ip_ids_.note(record.slot, packet::parse(frame));
    out.push_back({unfinished ? finished(arrival.datagram) : arrival.datagram, arrival.time});
    return Outcome::kRead;
  }
  using Layer = packet::Segmenter::Layer;
  const Parsed innermost = packet::layers_of(packet::parse(frame)).back();
  const bool is_train = !fills(innermost, frame);
  const IpIds::Pattern ids = is_train ? IpIds::Pattern::kRising : ip_ids_.note(record.slot, innermost);
  auto segmenter =
      packet::Segmenter::of(frame, record.segment_size, is_train ? Layer::kOutermost : Layer::kInnermost);
  if (!segmenter || ids == IpIds::Pattern::kUnknown) return Outcome::kUnreadable;
  if (ids == IpIds::Pattern::kFixed) segmenter->keep_ip_id();
  cutter_.cut(arrival, *segmenter, out);
  return Outcome::kRead;
}

Bytes Frames::with_vlan_tag(const Record& record, Bytes datagram) {
  constexpr size_t kTagAt = kVxlanSize + 2 * packet::kLinkAddressSize;
  if (record.vlan_type == 0 || datagram.size() < kTagAt) return datagram;
  std::array<uint8_t, 4> tag{};
  packet::store<uint16_t>(tag.data(), record.vlan_type);
  packet::store_be16(&tag[2], record.vlan_tag);
  std::vector<uint8_t>& tagged = cutter_.make();
  tagged.assign(datagram.begin(), datagram.end());
  tagged.insert(tagged.begin() + kTagAt, tag.begin(), tag.end());
  return tagged;
}

// A tunnel's checksum outside the unfinished one has been worked out as if that were right.
Bytes Frames::finished(Bytes datagram) {
  for (Parsed layer : packet::layers_of(packet::parse(datagram.subspan(kVxlanSize)))) {
    if (!packet::awaits_offload(layer)) continue;
    std::vector<uint8_t>& copy = cutter_.make();
    copy.assign(datagram.begin(), datagram.end());
    uint8_t* body = copy.data() + (layer.body.data() - datagram.data());
    layer.body = {body, layer.body.size()};
    packet::write_checksums(layer, body);
    return copy;
  }
  return datagram;
}

}  // namespace cw::kernel
