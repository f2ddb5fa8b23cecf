#pragma once

#include "ledger/protocol.h"

// How rules 2 count time. Commands of edition 5 go by them, so that replicas of release 0.7.0 agree with
// ours.
namespace cw::ledger {

// Counts a verdict's time in the head's totals and its open hour, and returns how much it adds to the
// unwatched time, which is still to be spread over its hours. Time is unwatched where a record says that any
// tagger may have missed packets, and otherwise watched while blocks have some. Idle time is neither.
Nanos count_released_time(const Verdict& verdict, pb::ChainHead& head);

// The packets that nobody counted, taking unwatched time to be as busy as watched time. Nothing if there were
// packets, but no watched time to go by.
std::optional<double> released_missed(const pb::Coverage& coverage);

}  // namespace cw::ledger
