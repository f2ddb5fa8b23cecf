#pragma once

#include "base/edition.h"
#include "control/cluster_state.h"

namespace cw::control {

// Gives a command its format, id, time and entropy, and the cluster's edition. A client need not know that,
// since the leader stamps it again.
void stamp(pb::ControlCommand& command, Nanos wall, const std::function<uint64_t()>& random,
           Edition edition = program_editions().previous);
void stamp_edition(pb::ControlCommand& command, Edition edition);

// Runs one command, the same way on every replica. A command that fails changes no record, and a repeat of a
// recent one only gets the first answer again.
pb::ControlResult execute(ClusterState& state, const pb::ControlCommand& command);

// The command has failed only for now. It is not remembered, so the same one may be sent again.
bool is_to_be_repeated(const pb::ControlResult& result);

// Turns a result that holds an error into that error.
Result<pb::ControlResult> outcome_of(Result<pb::ControlResult> result);

}  // namespace cw::control
