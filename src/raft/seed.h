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
// A founder's first start calls this. It syncs. It fails with
// kConflict, and changes nothing, if the store already holds the group.
// `import` writes the state that comes before the commands, with write_copy(). Without it that is empty.
Status seed_group(Store& store, GroupId group, const Addresses& founders,
                  const std::vector<std::string>& commands = {}, const std::function<Status()>& import = {});

// Whether the store has ever had an entry of the group's log, or heard that the group has begun.
Result<bool> knows_history(const View& store, GroupId group);

// seed_group(), without the sync.
Status write_seed(Store& store, GroupId group, const Addresses& founders,
                  const std::vector<std::string>& commands = {}, const std::function<Status()>& import = {});

// Puts a piece of a copy in the group's spare slot. The first piece empties the slot.
Status write_copy(Store& store, GroupId group, const pb::Chunk& chunk);

// Records a replica that has nothing, not even a list of members, but knows that the group has passed
// `passed`.
Status write_blank(Store& store, GroupId group, Milestone passed = {});

}  // namespace cw::raft
