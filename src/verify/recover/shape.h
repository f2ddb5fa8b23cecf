#pragma once

#include "chain.pb.h"
#include "decide/chain.h"
#include "decide/input.h"
#include "tap/steering.h"

// A chain's settings as the core sees them.
//
// Points are numbered along the chain: 0 is the entry, 2i+1 and 2i+2 are the two sides of leg i
// (base/legs.h), and the last is the exit. A point has a source, which is one tap's log, for each instance.
namespace cw::recover {

decide::Chain shape_of(const pb::Chain& chain);

// Whether a tap of a chain with so many hops may be unable to tell if a packet came by a routed link.
bool has_two_headers(const tap::Steering* steering, size_t hops);

// The bits of an envelope that are the same wherever such a link lets the packet out.
Envelope kept_by(const decide::Rules& link, bool has_two_headers);

// The decide::Sighting::route of a packet that leaves the tagger or a function at this point.
uint32_t route_of(const tap::Steering& steering, size_t point, Envelope packet);

// A bit for each point at which a function may let out a packet that it did not get.
struct Makers {
  uint32_t of_any = 0;
  uint32_t of_answers = 0;  // As in tap::Steering.

  void add(const pb::Chain& chain);
};

// Gives a route to the packets of such a point, and `not_from` to those of any other.
void steer(const tap::Steering& steering, uint8_t point, const std::function<int(uint8_t)>& stage_at,
           Makers makers, std::span<decide::Sighting> packets);

// The same for all packets that the point may have.
decide::Routes routes_at(const tap::Steering& steering, uint8_t point,
                         const std::function<int(uint8_t)>& stage_at, Makers makers);

// As in tap::Steering.
constexpr int step_of(size_t point) { return static_cast<int>((point + 1) / 2); }

struct SourceTap {
  decide::Source id;
  const pb::Tap* tap = nullptr;  // In the settings.
  bool has_siblings = false;
  std::array<bool, 2> faces{};  // Whether it has forward packets, and those of the way back.

  bool meets(const SourceTap& other) const {
    return (faces[0] && other.faces[0]) || (faces[1] && other.faces[1]);
  }
};

// Sorted. A source's index is its place here, which is its point if every step has one instance.
std::vector<SourceTap> sources_of(const pb::Chain& chain);

}  // namespace cw::recover
