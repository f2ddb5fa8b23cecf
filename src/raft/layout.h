#pragma once

#include "raft/store.h"
#include "raft/types.h"

// Where a group's records lie in the store. docs/internals/replication.md has the table.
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
