#pragma once

#include "control/edit.h"

namespace cw::control {

// The first command of a leader of group 0 that restored disks have elected (raft::HostOptions).
pb::ControlCommand restore_command(uint64_t term, Nanos wall, const std::function<uint64_t()>& random);

// A cluster's seed makes it, or else its first pulse. It also seals cursors, and what nodes remember.
std::string new_export_key(Edit edit);

// Restores the cluster if the command says to, or if its sender has seen a later state than this one, which
// is so only when the ledgers were put back from copies of their files. A restore makes every counter leap
// (base/restore_stamp.h), and gives every chain a new key, version and assignment. The taps then begin new
// logs, and each chain's next claim records its lost span. Every verdict group is then unheard.
//
// It then takes in the sender's memory, or else raises the pulse and makes the export key if there is none. A
// command that names a witness does none of this, and only notes that the ledgers have gone back in time.
Status recover(Edit edit, const pb::ControlCommand::Recovery& seen);

// Groups are copied one after another, and may be restored alone, so group 0 and a verdict group need not be
// of one moment. Until they agree on the group's last restore it takes no claim. While it is unheard it also
// keeps its members, and no chain is added, since it may hold ids that group 0 has lost.
inline bool agrees_on_restore(const pb::Group& group, uint64_t restored) {
  return !group.unheard() && group.restored() == restored;
}

bool awaits_groups(const ClusterState& state);

// The same, but only for the first pulses after the restore. A group whose disks are all lost is never heard.
bool waits_for_groups(const ClusterState& state);

// Whether the node has told all that it remembers since the last restore, and holds no chain from before it.
inline bool has_caught_up(const ClusterState& state, const pb::NodeRecord& node) {
  return node.caught_up() == state.settings().restored_at();
}
void note_caught_up(ClusterState& state, const std::string& name, Nanos restored_at);

// Before a chain is added. A tap that has not been heard since a restore may run chains whose ids nobody else
// knows, so the first new chain leaves room for those.
void skip_unheard_ids(Edit edit);

// The group's record as hear_group() would leave it, or nothing if it would leave it alone.
std::optional<pb::Group> group_once_heard(const ClusterState& state, const pb::ControlCommand::Heard& heard);

// Makes them agree.
void hear_group(Edit edit, const pb::ControlCommand::Heard& heard);

// The taps of a chain that a restore has lost go on forwarding it, until its tenant has a chain with its VNI
// again.
Status check_no_orphan(const ClusterState& state, uint32_t vni, const std::string& tenant);
void end_orphan(ClusterState& state, uint32_t vni);

// The assignment from which a chain's begin. If it is the heir of a lost chain, that is a leap, so that its
// list begins with the record of a loss.
uint64_t first_assignment(Edit edit, const pb::Chain& chain);

// Treats one chain as restored, on the word of its own verifier.
void restore_list(Edit edit, const pb::ControlCommand::Move& gone_back);

}  // namespace cw::control
