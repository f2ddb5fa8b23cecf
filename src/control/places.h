#pragma once

#include <set>
#include <string>

#include "control.pb.h"

// A plain point takes every frame for its chain's, whatever the VNI. So a chain holds it as it holds its VNI:
// no other tenant gets it while a tap may still take it for this chain's, and a restore does not give it
// back.
namespace cw::control {

// An interface and a direction, at which a tap watches from the kernel.
struct Place {
  std::string tap;
  std::string hook;  // Such as "fw0:tx".

  auto operator<=>(const Place&) const = default;
};

using Places = std::set<Place>;

// Those of all its points.
Places places_of(const pb::Chain& chain);

// Those of the plain points. A retired chain has none.
Places plain_places_of(const pb::Chain& chain);
Places plain_places_of(const pb::ChainRecord& record);

// Has `record` hold the plain places of `before` that it no longer has, until their taps have heard.
void hold_places(const pb::ChainRecord& before, pb::ChainRecord& record);

// Its plain places, and those that it still holds.
Places held_places(const pb::ChainRecord& record);

}  // namespace cw::control
