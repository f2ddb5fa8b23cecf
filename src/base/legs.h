#pragma once

#include <string>
#include <vector>

#include "base/stages.h"

// A leg is one way through a function: one direction, under one answer to whether it may drop and send. Each
// has logs of its own, and is counted as if it were a function that only its packets are sent to. So a plain
// chain has a leg for each function, and one with both directions has its functions twice.
namespace cw {

inline constexpr size_t kMostLegs = 15;

// What a packet's way depends on. Bit i says that it fits marked_selectors()[i].
using Marks = uint8_t;
inline constexpr Marks kBackMark = 1 << kMostSelective;

struct Leg {
  int function = 0;
  bool back = false;
  bool may_drop = false;
  bool may_send = false;

  Marks selected = 0;  // A packet must have this, if any, to be sent to the function.
  Marks asked = 0;     // These tell the function's legs apart,
  Marks wanted = 0;    // and this one's packets have just these of them.

  bool is_beside(const Leg& other) const { return function == other.function && back == other.back; }
};

// The forward ones in the chain's order, and then those of the way back, in theirs.
std::vector<Leg> legs_of(const pb::Chain& chain);

// The different lists of selectors that its functions' legs go by.
std::vector<std::vector<std::string>> marked_selectors(const pb::Chain& chain);

// Whether it has points for that direction. An inline tap sees the forward one.
bool faces(const pb::Tap& tap, bool back);
bool has_way_back(const pb::Chain& chain);

// On the way back, the link to a stage is routed if one is by which forward packets leave that place. The
// packet comes from where its marks say, or from the function of the stage `maker`, which need not select it.
bool is_routed_for(const pb::Chain& chain, int stage, Marks packet, int maker);
// Whether it is for any packet of that direction.
bool is_routed_to(const pb::Chain& chain, int stage, bool back);

// Whether the link is switched by which packets of that direction reach the exit.
bool is_last_link_switched(const pb::Chain& chain, bool back);

}  // namespace cw
