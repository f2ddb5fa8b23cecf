#include "tap/vlan_watch.h"

namespace cw::tap {

void VlanWatch::enter(Bytes frame, Digest digest, Nanos time) {
  const KeptVlans::Place place = KeptVlans::Place::of(frame, packet::parse(frame));
  Copies* known = inside_.find(digest);
  auto& [entries, gave_up] = inside_.put(digest, known != nullptr ? std::move(*known) : Copies(), time);
  while (!entries.empty() && (entries.front().since + kHeld < time || entries.size() > kMostEntries)) {
    gave_up |= entries.front().inside != 0;
    entries.erase(entries.begin());
  }
  const auto shared = std::ranges::find_if(
      entries, [&](const Entry& entry) { return entry.place == place && time < entry.since + kSpan; });
  if (shared != entries.end()) {
    ++shared->inside;
  } else {
    entries.push_back({place, 1, time});
  }
}

bool VlanWatch::admit(Bytes frame, Tag connection, bool may_retag, Digest entered, bool is_piece,
                      Nanos time) {
  const KeptVlans::Leaving left{KeptVlans::Place::of(frame, packet::parse(frame)), connection, may_retag,
                                time};
  Copies* known = inside_.find(entered);
  const std::span<Entry> entries = known != nullptr ? known->entries : std::span<Entry>();
  const bool gains_early =
      time < learns_until_ && left.place.vlans != 0 &&
      std::ranges::all_of(entries, [](const Entry& entry) { return entry.place.vlans == 0; });
  if (entries.empty()) return !gains_early;

  // A broadcast may be the same on every VLAN of a trunk. It is the oldest copy that fits best.
  Entry& taken = *std::ranges::max_element(entries, {}, [&](const Entry& entry) {
    return std::pair(entry.inside != 0, kept_.fit(entry.place, left));
  });
  const KeptVlans::Place place = taken.place;
  const bool is_sure = std::ranges::count(entries, place, &Entry::place) == std::ssize(entries);
  if (!is_piece && taken.inside != 0) --taken.inside;
  if (!known->gave_up && std::ranges::none_of(entries, &Entry::inside)) inside_.erase(entered);
  return !gains_early &&
         (is_sure ? kept_.admit(place, left) : kept_.fit(place, left) != KeptVlans::Fit::kBreaks);
}

}  // namespace cw::tap
