#include "permit/kept_vlans.h"

#include <boost/container/static_vector.hpp>

#include "packet/bytes.h"
#include "permit/keyed_hash.h"

namespace cw::packet {

// Only Ethernet has both addresses.
KeptVlans::Place KeptVlans::Place::of(Bytes frame, const Parsed& outermost) {
  Place place{outermost.connection.vlans};
  if (frame.size() < kEthernetSize || outermost.link_source != &frame[kLinkAddressSize]) return place;
  place.addresses = combined(load<uint64_t>(frame.data()), load<uint32_t>(&frame[8])) | 1;
  // The same number in another type of tag is another VLAN.
  if (const uint16_t type = load_be16(&frame[12]); place.vlans[0] != 0 && type != kEtherVlan)
    place.vlans[0] |= type == 0x88a8 ? 0x1000 : 0x2000;
  return place;
}

bool KeptVlans::admit(std::span<const Place> entries, const Place& left, uint64_t connection, bool may_retag,
                      Nanos time) {
  if (!may_retag) return std::ranges::count(entries, left.vlans, &Place::vlans) != 0;
  const auto keys_of = [&](const Place& entry) {
    const auto vlans = std::bit_cast<uint32_t>(entry.vlans);
    boost::container::static_vector<uint64_t, 2> keys{combined(vlans, connection)};
    if (entry.addresses == left.addresses && left.addresses != 0)
      keys.push_back(combined(vlans, left.addresses, 0));
    return keys;
  };
  const auto is_kept = [&](uint64_t key) {
    const Choice* choice = choices_.find(key);
    return choice == nullptr || choice->vlans == left.vlans || time > choice->used + kMemory;
  };
  const auto fits = [&](const Place& entry) { return std::ranges::all_of(keys_of(entry), is_kept); };
  if (std::ranges::none_of(entries, fits)) return false;
  if (entries.size() > 1) return true;
  for (const uint64_t key : keys_of(entries.front())) choices_.put(key, {left.vlans, time}, time);
  return true;
}

}  // namespace cw::packet
