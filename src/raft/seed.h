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
Status seed_group(Store& store, GroupId group, const Addresses& founders,
                  const std::vector<std::string>& commands = {});

// The same, without the sync.
Status write_seed(Store& store, GroupId group, const Addresses& founders,
                  const std::vector<std::string>& commands = {});

// Puts a piece of a copy in the group's spare slot. The first piece empties the slot.
Status write_copy(Store& store, GroupId group, const pb::Chunk& chunk);

// Far more than the elections that a group holds between two restores, in case the clock is wrong.
inline constexpr Term kLeastTermLeap = 1 << 20;

// Makes the replica a restored one. It holds the copy that was taken at `copied`, or without one what it has.
//
// A restored replica is an old disk that knows it. It keeps its log and takes part in ordinary elections, so
// the best log wins, whatever the clocks say and in whatever order the machines are restored, and a healthy
// majority just refills it. Only a leader that needed its vote declares a restore (HostOptions). Its term
// leaps to `stamp`, so that what the group does next outranks the history that was lost.
Status put_back(Store& store, GroupId group, uint64_t stamp, const std::optional<pb::Position>& copied);

// Records a replica that has nothing, not even a list of members, but knows that the group has passed
// `passed`.
Status write_blank(Store& store, GroupId group, Milestone passed = {});

}  // namespace cw::raft
