#pragma once

#include <set>

#include "base/selector.h"
#include "chain.pb.h"

namespace cw {

// Some of the frames at a plain point, as a kernel program can tell them. By default it is all. Chains whose
// slices do not clash can watch one trunk.
struct Slice {
  std::optional<uint16_t> vlan;

  // Unless `family` is 0, a prefix of the address at that end.
  uint8_t family = 0;
  std::array<uint8_t, 16> prefix{};
  uint8_t bits = 0;
  Selector::End end = Selector::End::kEither;

  auto operator<=>(const Slice&) const = default;
};

enum class Way : uint8_t { kBoth, kForward, kBack };

// It holds all that the selector fits on that way through a chain.
Slice slice_of(const Selector& selector, Way way = Way::kBoth);

// Together they hold all that the chain selects on that way.
std::set<Slice> slices_of(const pb::Chain& chain, Way way = Way::kBoth);

// Whether one address in one VLAN can be of both, at whichever end.
bool clash(const Slice& a, const Slice& b);

// Such as " vlan 7 net 10.0.0.0/8", to follow a point. It is a selector, unless it is empty.
std::string format_slice(const Slice& slice);

}  // namespace cw
