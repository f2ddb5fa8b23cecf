#pragma once

#include <ranges>
#include <set>
#include <string>

#include "base/slice.h"
#include "control.pb.h"

// A plain point takes every frame of its slices for its chain's, and any other those of its tunnel. So a
// chain holds its points as it holds its VNI: no other tenant gets one while a tap may still take it for this
// chain's.
namespace cw::control {

// An interface and a direction, at which a tap watches from the kernel.
struct Place {
  std::string tap;
  std::string hook;  // Such as "fw0:tx".
  Slice slice;
  std::string tunnel;  // Such as ":4789 vni 100". Empty if it is plain.

  Place whole() const { return {tap, hook}; }
  std::string text() const { return hook + tunnel + format_slice(slice); }
  auto operator<=>(const Place&) const = default;
};

// Of entries that are sorted by place, from `place.whole()` on, those whose places may have this one's
// frames.
auto clashing(auto first, auto last, const Place& place) {
  return std::ranges::subrange(first, last) | std::views::take_while([&](const auto& each) {
           return each.first.tap == place.tap && each.first.hook == place.hook;
         }) |
         std::views::filter([&](const auto& each) {
           const std::string& tunnel = each.first.tunnel;
           return clash(each.first.slice, place.slice) &&
                  (tunnel.empty() || place.tunnel.empty() || tunnel == place.tunnel);
         });
}

using Places = std::set<Place>;

// Those of all its points.
Places places_of(const pb::Chain& chain);

// Those of the plain points. A retired chain has none.
Places plain_places_of(const pb::Chain& chain);
Places plain_places_of(const pb::ChainRecord& record);

// Has `record` hold the places of `before` that it gives up at this revision, until their taps have heard.
void hold_places(const pb::Chain& before, pb::ChainRecord& record, uint64_t revision);

// The place itself, and a tunnel once more with the hook "*". A server's datagrams of one VNI pass several of
// its interfaces, so a tunnel is held on all.
std::vector<Place> reach_of(const Place& place);

// The reach of the places that it has given up and still holds. While it is closing, those are all its own
// too.
Places former_places(const pb::ChainRecord& record);

}  // namespace cw::control
