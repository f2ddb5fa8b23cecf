#pragma once

#include <vector>

#include "chain.pb.h"

// A chain's stages are its entry, which is stage 0, each function, and its exit. A stage has a tap for each
// of its instances, and a packet passes any one of them.
namespace cw {

inline constexpr int kMostInstances = 64;  // Of one stage.

// A number is not given out in the change that frees it.
inline constexpr uint32_t kInstanceNumbers = 2 * kMostInstances;

inline constexpr uint8_t kMostRouters = 7;  // On one routed link.

// Lists of selectors that mark one chain's packets (base/legs.h). Each takes one of an envelope's keyed bits.
inline constexpr int kMostSelective = 4;

inline int exit_stage(const pb::Chain& chain) { return chain.functions_size() + 1; }

// As they are listed. There is at least one.
std::vector<const pb::Tap*> taps_at(const pb::Chain& chain, int stage);
std::vector<pb::Tap*> mutable_taps_at(pb::Chain& chain, int stage);

// Of all stages, in order.
std::vector<const pb::Tap*> taps_of(const pb::Chain& chain);

// Whether the link that leads to this stage may lower the TTL and set Ethernet addresses.
bool is_routed_to(const pb::Chain& chain, int stage);

// Whether it is declared to drop and copy packets as a switch does. On the way back it leaves this stage.
bool is_switched_to(const pb::Chain& chain, int stage);
bool has_switched_link(const pb::Chain& chain);

}  // namespace cw
