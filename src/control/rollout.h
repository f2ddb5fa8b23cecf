#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "control.pb.h"

// A change of path reaches the taps in an order that loses no packet. Taps that join learn it first, and the
// rest once those have confirmed it. Taps that leave keep their old settings until the rest have confirmed,
// and are then awaited themselves: one that is paused may yet let old packets into the new path.
//
// Two taps that disagree on their order would send packets round in a loop. So a tap changes its place by
// leaving and then joining.
namespace cw::control {

using NodeNames = std::set<std::string>;

// The taps of a chain, in the order that packets cross them.
std::vector<const pb::Tap*> taps_of(const pb::Chain& chain);

// Whether any of them forwards its packets.
bool has_inline_tap(const pb::Chain& chain);

// The witnesses and the exit of `chain` that `other` lacks.
NodeNames receivers_only_in(const pb::Chain& chain, const pb::Chain& other);

// The same with its tagger, if that forwards packets.
NodeNames taps_only_in(const pb::Chain& chain, const pb::Chain& other);

// The inline taps that both have, at different addresses. Such a tap joins at one and leaves at the other.
NodeNames moved_taps(const pb::Chain& chain, const pb::Chain& other);

// Sets of hops, as in `Chain.original_hops`: all of the chain's, and those that are original in `before`.
uint32_t all_hops(const pb::Chain& chain);
uint32_t hops_kept(const pb::Chain& chain, const pb::Chain& before);

// `chain` without the functions whose witnesses must leave before it can become `next`.
pb::Chain without_those_that_move(pb::Chain chain, const pb::Chain& next);

// Whether a tap of `next` must first be out of the chain's path, and be known to be by every other.
bool must_leave_first(const pb::ChainRecord& record, const pb::Chain& next);

// What the operator last asked for, in effect or not.
inline const pb::Chain& wanted_settings(const pb::ChainRecord& record) {
  if (record.has_later()) return record.later();
  return record.has_next() ? record.next() : record.chain();
}

// Those that are to learn the waiting settings before these take effect.
NodeNames joining_taps(const pb::ChainRecord& record);

// A new inline exit delivers whatever reaches it, and nobody reads its log until the change takes effect. So
// it learns last, when nothing else can hold the change up. This says whether its turn is yet to come.
bool exit_must_wait(const pb::ChainRecord& record);

// Whether a tap outside the chain's path may still hold packets of it.
inline bool old_path_open(const pb::ChainRecord& record) {
  return !record.leaving().empty() || !record.departed().empty();
}

// Whether the departed taps are all that the chain waits for.
inline bool awaits_departed(const pb::ChainRecord& record) {
  return !record.has_next() && !record.chain().removed() && record.leaving().empty();
}

// A witness that has left still forwards what its function lets go within this time.
inline constexpr Nanos kLingering = 3 * kSecond;

// The last packet that it forwards may then be on the next link for this long.
inline constexpr Nanos kLastLink = 3 * kSecond;

// Those that must know the record's `changed_at` before the chain's next step. Empty if there is no step.
NodeNames awaited_taps(const pb::ChainRecord& record);

// Call it as a chain gives up its VNI. No other chain gets that while a tap may still take it for this one's.
void hold_vni(pb::ChainRecord& record, uint32_t vni);

// Every tap that is to keep the chain if it has it: those of its path, of its next one, and those that leave.
NodeNames involved_taps(const pb::ChainRecord& record);

}  // namespace cw::control
