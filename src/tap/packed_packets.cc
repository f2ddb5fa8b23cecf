#include "tap/packed_packets.h"

#include <cstring>

namespace cw::tap {

Sighting PackedPackets::Entry::sighting(Nanos first) const {
  return {digest, first + offset_us * kMicrosecond, tag, static_cast<Health>(health)};
}

void PackedPackets::add(const Sighting& sighting, uint32_t offset_us, const Connection& connection,
                        bool returned) {
  Entry& entry = entries_.emplace_back();
  entry.digest = sighting.digest & kDigestMask;
  entry.health = static_cast<uint8_t>(sighting.health);
  entry.returned = returned;
  entry.tag = sighting.tag;
  entry.offset_us = offset_us;
  std::memcpy(entry.src.data(), connection.src.data(), entry.src.size());
  std::memcpy(entry.dest.data(), connection.dest.data(), entry.dest.size());
  entry.src_port = connection.src_port;
  entry.dest_port = connection.dest_port;
  entry.proto = connection.proto;
  entry.family = connection.family;
  if (connection.family == 6) wide_.push_back({connection.src, connection.dest});
}

void PackedPackets::clear() {
  entries_.clear();
  wide_.clear();
}

std::vector<Sighting> PackedPackets::sightings(Nanos first) const {
  std::vector<Sighting> sightings;
  sightings.reserve(entries_.size());
  for (const Entry& entry : entries_) sightings.push_back(entry.sighting(first));
  return sightings;
}

std::vector<Detail> PackedPackets::details(Nanos first) const {
  std::vector<Detail> details;
  details.reserve(entries_.size());
  auto wide = wide_.begin();
  for (const Entry& entry : entries_) {
    Connection connection{.src_port = entry.src_port,
                          .dest_port = entry.dest_port,
                          .proto = entry.proto,
                          .family = entry.family};
    if (entry.family == 6) {
      connection.src = wide->src;
      connection.dest = wide->dest;
      ++wide;
    } else {
      std::memcpy(connection.src.data(), entry.src.data(), entry.src.size());
      std::memcpy(connection.dest.data(), entry.dest.data(), entry.dest.size());
    }
    details.push_back({entry.sighting(first), connection, entry.returned != 0});
  }
  return details;
}

}  // namespace cw::tap
