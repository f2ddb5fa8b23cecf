#include "permit/kept_vlans.h"

#include "packet/bytes.h"
#include "permit/keyed_hash.h"

namespace cw::packet {

// Only Ethernet has both addresses.
KeptVlans::Place KeptVlans::Place::of(Bytes frame, const Parsed& outermost) {
  Vlans vlans = outermost.connection.vlans;
  uint32_t addresses = 0;
  if (frame.size() >= kEthernetSize && outermost.link_source == &frame[kLinkAddressSize]) {
    addresses = combined(load<uint64_t>(frame.data()), load<uint32_t>(&frame[8])) | 1;
    // The same number in another type of tag is another VLAN.
    if (const uint16_t type = load_be16(&frame[12]); vlans[0] != 0 && type != kEtherVlan)
      vlans[0] |= type == 0x88a8 ? 0x1000 : 0x2000;
  }
  return {std::bit_cast<uint32_t>(vlans), addresses};
}

KeptVlans::Keys KeptVlans::keys_of(const Place& entry, const Leaving& left) {
  Keys keys{combined(entry.vlans, left.connection)};
  if (entry.addresses == left.place.addresses && entry.addresses != 0)
    keys.push_back(combined(entry.vlans, entry.addresses, 0));
  return keys;
}

KeptVlans::Fit KeptVlans::fit(const Place& entry, const Leaving& left) const {
  if (!left.may_retag) return entry.vlans == left.place.vlans ? Fit::kKnown : Fit::kBreaks;
  Fit fit = Fit::kNew;
  for (const uint64_t key : keys_of(entry, left)) {
    const Choice* choice = choices_.find(key);
    if (choice == nullptr || left.time > choice->used + kMemory) continue;
    if (choice->vlans != left.place.vlans) return Fit::kBreaks;
    fit = Fit::kKnown;
  }
  return fit;
}

bool KeptVlans::admit(const Place& entry, const Leaving& left) {
  if (fit(entry, left) == Fit::kBreaks) return false;
  if (!left.may_retag) return true;
  for (const uint64_t key : keys_of(entry, left)) choices_.put(key, {left.place.vlans, left.time}, left.time);
  return true;
}

}  // namespace cw::packet
