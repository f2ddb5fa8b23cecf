#pragma once

#include "base/result.h"
#include "control/roster.h"

// A chain's earlier settings. Its verifier judges each log by the settings of its time, and may lose the
// chain to another at any moment. So group 0 keeps them until a saved checkpoint has passed them all.
namespace cw::control {

// A removal has a date, and a new path ends the former key's turn.
inline constexpr uint32_t kEditionOfDatedChanges = 6;

// With so many waiting, an operator must wait too. The cluster's own changes have as much again of room.
inline constexpr int kMostEarlier = 128;

// Refuses a change that could push out settings whose logs are yet to be judged.
Status admit_change(const pb::ChainRecord& old, Nanos time);

// Call it as `record` takes the place of `old`, at this time on the wall clock.
void keep_earlier(const pb::ChainRecord& old, pb::ChainRecord& record, Nanos time);
void forget_earlier(pb::ChainRecord& record);

// The taps that only its earlier settings list. They must still know who may read their logs.
NodeNames former_taps(const pb::ChainRecord& record);

void plan_caught_up(const ClusterState& state, const Roster& roster,
                    pb::ControlCommand::Decisions& decisions);
void note_caught_up(ClusterState& state, const pb::ControlCommand::Confirmed& caught_up);

}  // namespace cw::control
