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

bool has_right_ip_checksum(const Parsed& outer) {
  return outer.connection.family != 4 ||
         packet::fold(packet::sum_words(outer.body.first(outer.transport))) == packet::kRightSum;
}

// As IP and UDP will check it. Only a card's word, or the sender's own host's, spares the checksum.
bool is_sound(const Parsed& outer, const Record& record) {
  const Bytes udp = outer.body.subspan(outer.transport);
  if (outer.connection.proto != packet::kUdp || outer.cut || udp.size() < packet::kUdpSize + kVxlanSize)
    return false;
  if (!has_right_ip_checksum(outer)) return false;
  if (record.segment_size != 0) return true;
  const size_t length = packet::load_be16(&udp[4]);
  if (length != udp.size()) return length < udp.size();  // UDP cuts it short, and may then take it.
  return (record.flags & (Record::kUnfinished | Record::kChecked)) != 0 ||
         packet::load<uint16_t>(&udp[6]) == 0 ||
         packet::fold(packet::sum_words(udp) + packet::sum_pseudo_header(outer)) == packet::kRightSum;
}

// IP cuts a train off where its header says, and refuses one whose headers disagree.
bool is_sound(const Parsed& outer, const TrainHead& head) {
  if (outer.connection.proto != packet::kUdp || outer.fragment ||
      outer.payload != outer.transport + packet::kUdpSize)
    return false;
  const bool ipv4 = outer.connection.family == 4;
  const size_t size =
      ipv4 ? packet::load_be16(&outer.body[2]) : packet::kIpv6Size + packet::load_be16(&outer.body[4]);
  return has_right_ip_checksum(outer) &&
         outer.transport + packet::load_be16(&outer.body[outer.transport + 4]) == size &&
         packet::kEthernetSize + size >= head.end && packet::kEthernetSize + size <= head.frame_size;
}

void read_train(const Record& record, const Ends& ends, const TrainHead& head, Bytes datagrams, Nanos time,
                std::vector<tap::Arrival>& out) {
  assert(record.segment_size > 0);
  const Parsed outer = packet::parse(head.bytes);
  const bool checked = !ends.to.empty();
  const bool astray =
      checked && !(is_sound(outer, head) && reaches_by_tunnel(ends, record, head.bytes, outer));
  while (!datagrams.empty()) {
    const Bytes datagram = datagrams.first(std::min<size_t>(record.segment_size, datagrams.size()));
    out.push_back({datagram, time, astray || (checked && is_dropped_for_congestion(outer, datagram))});
    datagrams = datagrams.subspan(datagram.size());
  }
}

}  // namespace

Frames::Outcome Frames::read(Bytes room, const Ends& ends, Nanos time, std::vector<tap::Arrival>& out) {
  const Record& record = *reinterpret_cast<const Record*>(room.data());
  const Bytes bytes = room.subspan(sizeof record, record.size);
  if (record.form == Record::kPlain) {
    const Bytes datagram = room.subspan(offsetof(Record, vxlan), kVxlanSize + record.size);
    return read_datagram(record, {with_vlan_tag(record, datagram), time, !reaches_plainly(ends, bytes)},
                         (record.flags & Record::kUnfinished) != 0, out);
  }
  if (record.form == Record::kTunnel) return read_tunnel(record, ends, bytes, time, out);
  read_train(record, ends, packet::load<TrainHead>(room.last<sizeof(TrainHead)>().data()), bytes, time, out);
  return Outcome::kRead;
}

Frames::Outcome Frames::read_tunnel(const Record& record, const Ends& ends, Bytes frame, Nanos time,
                                    std::vector<tap::Arrival>& out) {
  const Parsed outer = packet::parse(frame);
  if (!is_sound(outer, record)) return record.segment_size == 0 ? Outcome::kDamaged : Outcome::kUnreadable;
  // A card finishes one checksum. If that is the tunnel's, the frame inside is as it will stay.
  const bool unfinished = (record.flags & Record::kUnfinished) != 0 && !packet::awaits_offload(outer);
  const Bytes datagram = outer.body.subspan(outer.transport + packet::kUdpSize);
  const bool cut_short = record.segment_size == 0 && outer.checksum == 0;
  const bool astray = !ends.to.empty() && (cut_short || !reaches_by_tunnel(ends, record, frame, outer) ||
                                           is_dropped_for_congestion(outer, datagram));
  return read_datagram(record, {datagram, time, astray}, unfinished, out);
}

Frames::Outcome Frames::read_datagram(const Record& record, const tap::Arrival& arrival, bool unfinished,
                                      std::vector<tap::Arrival>& out) {
  const Bytes frame = arrival.datagram.subspan(kVxlanSize);
  if (record.segment_size == 0) {
    const Parsed outermost = packet::parse(frame);
    ip_ids_.note(record.slot, packet::may_wrap(outermost) ? packet::layers_of(outermost).back() : outermost);
    out.push_back({unfinished ? finished(arrival.datagram) : arrival.datagram, arrival.time, arrival.astray});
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
