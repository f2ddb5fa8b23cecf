#include "kernel/addressing.h"

#include <arpa/inet.h>

#include <algorithm>

#include "kernel/tunnel.h"
#include "packet/bytes.h"
#include "packet/group.h"

namespace cw::kernel {
namespace {

using packet::load;
using packet::Parsed;

constexpr uint8_t kCongested = 3;
constexpr uint16_t kVlanIdMask = 0x0fff;

template <typename Value>
bool has(const std::vector<Value>& list, const Value& value) {
  static_assert(std::has_unique_object_representations_v<Value>);
  // An array's == would call memcmp.
  for (const Value& each : list) {
    if (__builtin_memcmp(&each, &value, sizeof value) == 0) return true;
  }
  return false;
}

bool is_zero(const MacAddress& address) {
  return (load<uint32_t>(address.data()) | load<uint16_t>(&address[4])) == 0;
}

// A bridge drops a frame from a group or from nobody. On the loopback, both addresses are zeros.
bool has_right_macs(const Ends& ends, const Record& record, Bytes frame) {
  const auto to = load<MacAddress>(frame.data());
  const auto from = load<MacAddress>(&frame[packet::kLinkAddressSize]);
  if (packet::is_group(from[0]) || (is_zero(from) && !is_zero(to))) return false;
  return ends.macs.empty() ? (record.flags & Record::kForHost) != 0 : has(ends.macs, to);
}

bool has_right_vlan(const Ends& ends, const Record& record) {
  if (record.vlan_type == 0) return ends.vlan == 0;
  return ntohs(record.vlan_type) == packet::kEtherVlan && (record.vlan_tag & kVlanIdMask) == ends.vlan;
}

// No tunnel sends IP options or extension headers, and a receiver refuses many of them.
bool has_usual_headers(const Ends& ends, const Parsed& outer) {
  if (outer.ttl == 0 || outer.connection.src_port == 0) return false;
  if (outer.connection.family == 4)
    return outer.transport == packet::kIpv4Size && !packet::fragment_of(outer).reserved;
  return outer.transport == packet::kIpv6Size &&
         (ends.zero_checksum || load<uint16_t>(&outer.body[outer.transport + 6]) != 0);
}

}  // namespace

uint8_t ecn_of(const Parsed& packet) {
  return packet.connection.family == 0 ? 0 : packet.body[1] >> (packet.connection.family == 4 ? 0 : 4) & 3;
}

// A router forwards no packet for one host that came to a group's Ethernet address.
bool reaches_plainly(const Ends& ends, Bytes frame) {
  if (ends.macs.empty() || frame.size() < packet::kEthernetSize) return true;
  const auto to = load<MacAddress>(frame.data());
  if (!packet::is_group(to[0])) return has(ends.macs, to);
  const Parsed packet = packet::parse(frame);
  return packet.connection.family == 0 || packet::may_be_for_group(packet.connection);
}

bool reaches_by_tunnel(const Ends& ends, const Record& record, Bytes frame, const Parsed& outer) {
  const Connection& hosts = outer.connection;
  const bool is_untagged = outer.body.data() == &frame[packet::kEthernetSize];  // One tag is kept outside.
  return has(ends.from, {hosts.src, hosts.family}) && has(ends.to, {hosts.dest, hosts.family}) &&
         has_right_macs(ends, record, frame) && is_untagged && has_right_vlan(ends, record) &&
         has_usual_headers(ends, outer);
}

[[gnu::flatten]] bool reaches_by_usual_tunnel(const Ends& ends, const Record& record, Bytes frame) {
  const auto has_ipv4 = [](const std::vector<IpAddress>& list, const uint8_t* address) {
    for (const IpAddress& each : list) {
      if (each.family == 4 && load<uint32_t>(each.bytes.data()) == load<uint32_t>(address)) return true;
    }
    return false;
  };
  const uint8_t* ip = &frame[packet::kEthernetSize];
  return has_ipv4(ends.from, ip + 12) && has_ipv4(ends.to, ip + 16) && has_right_macs(ends, record, frame) &&
         has_right_vlan(ends, record);
}

bool is_dropped_for_congestion(const Ends& ends, const Parsed& outer, Bytes datagram) {
  if (ecn_of(outer) != kCongested) return false;
  const Parsed inner = Tunnelled(ends, datagram).inner();
  return inner.connection.family != 0 && ecn_of(inner) == 0;
}

}  // namespace cw::kernel
