#pragma once

#include "raft/store.h"
#include "raft/types.h"

// Where a group's records lie in the store.
//
// Version 2. A store of version 1 gains the tally when it is first opened, and earlier releases then refuse
// it. Numbers in keys and values are big-endian: a group has 4 bytes, and a term or an index has 8. The
// records are in `proto/raft.proto`, with the messages, whose envelope has its own version.
//
// Key | Value:
// - `#format` | `2`
// - `#tally` | Two varints: how many writes have been merged into this row, and the serial number of the
//   last.
// - `g` group | The current term. The store holds exactly the groups that have this key.
// - `b` group | The `Position` after which the log begins, with the members at that point.
// - `f` group | A `Farewell`: the term and the log's end when the replica last left the group, or where the
//   last move ended if that is later.
// - `c` | The name of the cluster.
// - `i` | The stamp of the store's incarnation. Absent in a cluster that was never restored.
// - `l` group index | An `Entry`: a command, a list of members, or nothing.
// - `a` group | The last applied index, then one byte: the slot in use, 0 or 1.
// - `s` group slot key | The state machine's value.
//
// The changes of one or more commands and the `a` record are one atomic write. It is not synced, since the
// log can repeat it. One sync, on a worker thread, covers the logs of all groups.
namespace cw::raft::layout {

std::string term_key(GroupId group);  // It exists for exactly the groups that the store holds.
std::string base_key(GroupId group);
std::string applied_key(GroupId group);
std::string farewell_key(GroupId group);
std::string entry_prefix(GroupId group);
std::string entry_key(GroupId group, Index index);
std::string state_prefix(GroupId group, bool slot);

std::string number(uint64_t value);

Result<std::vector<GroupId>> list_groups(const View& store);
Batch erase_group(GroupId group);  // All but its farewell.

}  // namespace cw::raft::layout
