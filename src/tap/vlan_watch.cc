#include "tap/vlan_watch.h"

namespace cw::tap {

void VlanWatch::enter(Bytes frame, Digest digest, Nanos time) {
  const KeptVlans::Place entry = KeptVlans::Place::of(frame, packet::parse(frame));
  const Copies* known = inside_.find(digest);
  Copies& copies = inside_.put(digest, known != nullptr ? *known : Copies(), time);
  ++copies.inside;
  if (copies.entries.size() < kMostEntries && std::ranges::count(copies.entries, entry) == 0)
    copies.entries.push_back(entry);
}

bool VlanWatch::admit(Bytes frame, Tag connection, bool may_retag, Digest entered, bool is_piece,
                      Nanos time) {
  const KeptVlans::Place left = KeptVlans::Place::of(frame, packet::parse(frame));
  const Copies* known = inside_.find(entered);
  Copies copies = known != nullptr ? *known : Copies();
  if (known != nullptr && !is_piece) {
    inside_.erase(entered);
    if (--copies.inside > 0) inside_.put(entered, copies, time);
  }
  const auto& entries = copies.entries;
  const auto is_untagged = [](const KeptVlans::Place& entry) { return entry.vlans == Vlans{}; };
  if (time < learns_until_ && left.vlans != Vlans{} && std::ranges::all_of(entries, is_untagged))
    return false;
  // A broadcast may be the same on every VLAN of a trunk.
  return entries.empty() || entries.size() == kMostEntries ||
         kept_.admit({entries.data(), entries.size()}, left, connection, may_retag, time);
}

}  // namespace cw::tap
