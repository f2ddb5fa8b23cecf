#pragma once

#include "raft.pb.h"
#include "raft/store.h"
#include "raft/types.h"

namespace cw::raft {

// How a group begins. Every founder is given the same members and the same first commands, and starts out
// as a recovering replica, like any that has restarted. So the first leader needs the vote of every founder,
// and a founder that loses its disk and is seeded again is no more than a replica with an old disk: those
// that hold the group's history refuse it their votes. An empty disk never founds a group by itself.
//
// `chainwitness init` calls this for group 0, on the store of each first replica. It syncs. It fails with
// kConflict, and changes nothing, if the store already holds the group.
Status seed_group(Store& store, GroupId group, const Addresses& founders,
                  const std::vector<std::string>& commands = {});

// The same, without the sync.
Status write_seed(Store& store, GroupId group, const Addresses& founders,
                  const std::vector<std::string>& commands = {});

// Puts a piece of a copy in the group's spare slot. The first piece empties the slot.
Status write_copy(Store& store, GroupId group, const pb::Chunk& chunk);

// Begins a group's history afresh, with `commands` as its first entries. The state is the copy that was taken
// at `copied`, or without one all that the store has applied. `mend` may change it.
//
// `stamp` must be greater than any term or index that the group has ever had. The replica's log then beats
// every other that was not restarted later, and those replicas are sent its state as a snapshot.
Status restart_group(Store& store, GroupId group, uint64_t stamp, const std::optional<pb::Position>& copied,
                     const std::vector<std::string>& commands,
                     const std::function<Status(const View& state, Batch& changes)>& mend);

// Records a replica that has nothing, not even a list of members, but knows that the group has passed
// `passed`.
Status write_blank(Store& store, GroupId group, Milestone passed = {});

}  // namespace cw::raft
