#pragma once

#include "control/edit.h"
#include "control/roster.h"

// Ledgers whose files were put back from copies take that for a power cut, and would go on from the past:
// with tokens that were withdrawn, and giving old numbers to new verdicts. So the other nodes show group 0
// how far it had got. If one is ahead, the cluster takes no claim, gives no news and answers no tenant until
// the operator has restored it (incarnation.h).
//
// Gateways and ledger nodes are believed. A tap or verifier must show a mark that group 0 has sealed.
namespace cw::control {

inline constexpr std::string_view kWentBackAdvice =
    "the ledgers have gone back in time, so stop them and run `chainwitness restore --in-place`";

// It seals marks, VNIs and cursors, and signs exports. A cluster's seed makes it, or else its first pulse.
std::string new_export_key(Edit edit);

// For a tap to show, after a restore, that the VNI was that tenant's. 0 until the cluster has made its key.
uint64_t vni_seal(const ClusterState& state, uint32_t vni, const std::string& tenant);

pb::Mark mark_of(const ClusterState& state);

// Whether the mark proves that the state has gone back in time, or at least that this replica lags.
bool is_ahead(const ClusterState& state, const pb::Mark& mark);

// Raises the alarm if the node has seen a later state than this one, and otherwise the pulse.
Status compare_with(Edit edit, const pb::ControlCommand::Seen& seen);

// A verdict group's leader that holds a chain which group 0 lacks, unless the alarm is raised.
std::optional<pb::ControlCommand::Seen> find_group_ahead(const ClusterState& state, const Roster& roster);

// A verifier's word counts only for its own chains. These two find the lists that lack what it had saved, and
// make each go on as after a restore.
void plan_short_lists(const ClusterState& state, const Roster& roster,
                      pb::ControlCommand::Decisions& decisions);
void restart_list(Edit edit, const pb::ControlCommand::Move& gone_back);

}  // namespace cw::control
