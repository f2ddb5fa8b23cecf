#pragma once

#include <list>
#include <map>

#include "control/cluster_state.h"
#include "setup/recovery/backup.h"

namespace cw::node {

// The newest copy of each group, out of backups and stopped ledger nodes' stores. A store's copy has all that
// its log has, so it lacks nothing that an election would have kept.
class Salvage {
 public:
  // Both check what they are given, and refuse a source of another cluster than the ones before. An
  // incremental backup's bases must be added too, in any order.
  Status add_backup(BackupReader& reader);
  Status add_store(const std::filesystem::path& folder);

  bool has(raft::GroupId group) const { return newest_.contains(group); }

  // Loads group 0, and leaves its rows in `rows`. kNotFound if no source has it.
  Status load_state(control::ClusterState& state, raft::MemoryStore& rows) const;

  // Visits the states of the other groups, as they are in a backup.
  Status read(const ChunkVisitor& visit) const;

  // Those that are yet to be applied to the group's state.
  const std::vector<std::string>& commands(raft::GroupId group) const { return newest_.at(group).commands; }

  // No copy is from before this time. 0 if one is a store's.
  Nanos made_at() const;

 private:
  struct Copy {
    std::tuple<uint64_t, raft::Term, raft::Index> end;  // After its incarnation.
    std::vector<std::string> commands;
    size_t source = 0;
  };
  struct Source {
    std::function<Status(const ChunkVisitor&)> read;
    Nanos made_at = 0;
    raft::MemoryStore control;  // Group 0's rows.
  };

  Status add(Source source, std::map<raft::GroupId, Copy> copies, const std::string& name,
             std::optional<uint64_t> incarnation);

  Result<std::vector<const Backup*>> with_bases(const Backup& backup) const;

  std::list<Backup> backups_;
  std::vector<Source> sources_;
  std::map<raft::GroupId, Copy> newest_;
  std::string export_key_;
};

}  // namespace cw::node
