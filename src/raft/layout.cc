#include "raft/layout.h"

namespace cw::raft::layout {
namespace {

enum Table : char { kApplied = 'a', kBase = 'b', kFarewell = 'f', kTerm = 'g', kLog = 'l', kState = 's' };

std::string key(Table table, GroupId group) {
  std::string key(1, table);
  append_ordered(key, group, sizeof(group));
  return key;
}

}  // namespace

std::string term_key(GroupId group) { return key(kTerm, group); }
std::string base_key(GroupId group) { return key(kBase, group); }
std::string applied_key(GroupId group) { return key(kApplied, group); }
std::string farewell_key(GroupId group) { return key(kFarewell, group); }
std::string entry_prefix(GroupId group) { return key(kLog, group); }
std::string entry_key(GroupId group, Index index) { return entry_prefix(group) + number(index); }
std::string state_prefix(GroupId group, bool slot) { return key(kState, group) + static_cast<char>(slot); }

std::string number(uint64_t value) {
  std::string bytes;
  append_ordered(bytes, value);
  return bytes;
}

Result<std::vector<GroupId>> list_groups(const View& store) {
  std::vector<GroupId> groups;
  const PrefixView terms(store, std::string(1, kTerm));
  const Status scanned = terms.scan("", "", [&](std::string_view group, std::string_view) {
    groups.push_back(read_ordered(group));
    return true;
  });
  if (!scanned) return scanned.error();
  return groups;
}

Batch erase_group(GroupId group) {
  Batch batch;
  for (const Table table : {kApplied, kBase, kTerm}) batch.erase(key(table, group));
  for (const Table table : {kLog, kState})
    batch.erase_range(key(table, group), prefix_end(key(table, group)));
  return batch;
}

}  // namespace cw::raft::layout
