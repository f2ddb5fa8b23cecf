#pragma once

#include <ranges>
#include <set>
#include <string>

#include "base/slice.h"
#include "control.pb.h"

// A plain point takes every frame of its slices for its chain's, whatever the VNI. So a chain holds it as it
// holds its VNI: no other tenant gets it while a tap may still take it for this chain's, and a restore does
// not give it back.
namespace cw::control {

// An interface and a direction, at which a tap watches from the kernel.
struct Place {
  std::string tap;
  std::string hook;  // Such as "fw0:tx".
  Slice slice;

  Place whole() const { return {tap, hook}; }
  auto operator<=>(const Place&) const = default;
};

// Of entries that are sorted by place, from `place.whole()` on, those whose places may have this one's
// frames.
auto clashing(auto first, auto last, const Place& place) {
  return std::ranges::subrange(first, last) | std::views::take_while([&](const auto& each) {
           return each.first.tap == place.tap && each.first.hook == place.hook;
         }) |
         std::views::filter([&](const auto& each) { return clash(each.first.slice, place.slice); });
}

using Places = std::set<Place>;

// Those of all its points.
Places places_of(const pb::Chain& chain);

// Those of its other points, with the port and the VNI in `hook`.
Places tunnels_of(const pb::Chain& chain);

// Those of the plain points. A retired chain has none.
Places plain_places_of(const pb::Chain& chain);
Places plain_places_of(const pb::ChainRecord& record);

// Has `record` hold the plain places of `before` that it no longer has, until their taps have heard.
void hold_places(const pb::ChainRecord& before, pb::ChainRecord& record);

// Its plain places, and those that it still holds.
Places held_places(const pb::ChainRecord& record);

}  // namespace cw::control
