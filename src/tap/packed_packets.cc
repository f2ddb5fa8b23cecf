#include "tap/packed_packets.h"

#include <algorithm>

namespace cw::tap {

void PackedPackets::clear() {
  entries_.clear();
  wide_.clear();
  formers_.clear();
  earlier_uppers_.clear();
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

uint64_t PackedPackets::hash_of(const WideAddresses& addresses) {
  static_assert(std::has_unique_object_representations_v<WideAddresses>);
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(&addresses), sizeof addresses});
}

std::optional<Envelope> PackedPackets::shared_header() const {
  const Envelope header = last_upper_ & kHeaderMask;
  const auto differs = [&](Envelope upper) { return (upper & kHeaderMask) != header; };
  if (header == 0 || std::ranges::any_of(earlier_uppers_, differs)) return std::nullopt;
  return header;
}

std::vector<Digest> PackedPackets::digests() const {
  std::vector<Digest> digests(size());
  for (size_t i = 0; i < size(); ++i) digests[i] = sighting(i).digest;
  return digests;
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
  for (size_t i = 0; i < size(); ++i) details.push_back({sighting(i), connection(i)});
  for (size_t i = 0; i < formers().size(); ++i) details[i].former = formers_[i];
  return details;
}

}  // namespace cw::tap
