#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/stages.h"
#include "base/time.h"
#include "control.pb.h"

// A packet does not say which version of its chain it set out under. So the path of a chain with an inline
// tap never changes: however old a tap's settings are, it sends a VNI's packets the one way. Another path is
// another chain, on another VNI. journal/fixed-paths.md says why.
namespace cw::control {

using NodeNames = std::set<std::string>;

NodeNames tap_names(const pb::Chain& chain);
NodeNames tagger_names(const pb::Chain& chain);

// Whether any of its taps forwards its packets.
bool has_inline_tap(const pb::Chain& chain);

// Whether they have the same VNI and taps, inline at the same places and sending to the same addresses.
// Where an inline exit sends is past the path.
bool same_path(const pb::Chain& a, const pb::Chain& b);

// A digest of its taps' names, in order, and of its functions' addresses. A tap with a disk from an earlier
// chain of the same course can lose packets, but cannot pass them to the wrong hop.
std::string course_of(const pb::Chain& chain);

// A removed chain closes in steps, so that it loses no packet, and delivers none that is not judged:
//   1. Each of its taggers confirms that it admits no more.
//   2. After `emptying_time` the chain is shut, and its inline taps take no more packets.
//   3. An inline exit confirms that. Its verifier then ends its list.
// A chain that is wholly in the kernel has only the first.
bool has_stopped(const pb::ChainRecord& record);

// How long the last packet that entered may stay in the chain.
Nanos emptying_time(const pb::Chain& chain);

// The taps whose word a closing chain's next step needs. None if it needs only time.
NodeNames awaited_taps(const pb::ChainRecord& record);

}  // namespace cw::control
