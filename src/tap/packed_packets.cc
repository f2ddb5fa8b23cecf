#include "tap/packed_packets.h"

namespace cw::tap {

void PackedPackets::clear() {
  entries_.clear();
  wide_.clear();
}

Connection PackedPackets::connection(size_t index) const {
  const Entry& entry = entries_[index];
  Connection connection{
      .src_port = entry.src_port, .dest_port = entry.dest_port, .proto = entry.proto, .family = entry.family};
  if (entry.wide) {
    connection.src = wide_[entry.src].src;
    connection.dest = wide_[entry.src].dest;
    connection.vlans = wide_[entry.src].vlans;
  } else {
    std::memcpy(connection.src.data(), &entry.src, sizeof entry.src);
    std::memcpy(connection.dest.data(), &entry.dest, sizeof entry.dest);
  }
  return connection;
}

std::vector<Sighting> PackedPackets::sightings() const {
  std::vector<Sighting> sightings;
  sightings.reserve(size());
  for (size_t i = 0; i < size(); ++i) sightings.push_back(sighting(i));
  return sightings;
}

std::vector<Detail> PackedPackets::details() const {
  std::vector<Detail> details;
  details.reserve(size());
  for (size_t i = 0; i < size(); ++i) details.push_back({sighting(i), connection(i), entries_[i].returned});
  return details;
}

}  // namespace cw::tap
