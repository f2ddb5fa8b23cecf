#pragma once

#include "control/cluster_state.h"

// A restore founds a new incarnation of the cluster, with its own authority, tokens, chain keys and groups.
// It takes the old one's records as data, and learns nothing from its nodes, which it cannot even hear. So
// no power that was withdrawn comes back, whoever remembers it.
//
// It cannot know how far the old one had got, so every number that a reader may hold leaps:
//
// - Revisions, sequence numbers and incident positions go to the stamp (base/restore_stamp.h).
// - Chain ids pass all that the old one could have given out, and then a random number more. That is for the
//   ids of an earlier restore of which neither the backup nor the set-up folder knows.
// - Settings' versions go to the stamp's second.
namespace cw::control {

// Tells clusters apart, and is the same in all incarnations of one. It is no secret.
std::string cluster_name(const ClusterState& state);

// What is known of the incarnations that a restore ends.
struct Past {
  Nanos backed_up_at = 0;    // 0 if it is unknown.
  uint64_t last_stamp = 0;   // The greatest that any verdict group has.
  ChainId last_chain = 0;    // Likewise. A group's copy may be of a later incarnation than group 0's.
  pb::Restore last_restore;  // The last that was made from this set-up folder, which the backup may lack.
};

Result<pb::Restore> plan_restore(const ClusterState& backup, const Past& past, Nanos wall, uint64_t random);

// Turns a backup's state into the new incarnation's first. Of `founding`, a seed command, it takes the nodes,
// groups and tokens, and the entropy for the keys. That must have a token for each of the backup's tenants.
// Only the state's rows are of use afterward, and none if it fails.
Status reincarnate(ClusterState& state, const pb::Restore& restore, const pb::ControlCommand& founding);

// A retention time may have been lengthened since the backup, and erasing cannot be undone. So each that a
// restore brings back is held until the operator sets it again. This names their owners.
std::vector<std::string> held_retentions(const ClusterState& state);

}  // namespace cw::control
