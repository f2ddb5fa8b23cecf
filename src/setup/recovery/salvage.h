#pragma once

#include <list>
#include <map>

#include "control/cluster_state.h"
#include "setup/recovery/backup.h"
#include "setup/recovery/list_ends.h"

namespace cw::node {

// The fullest copy of each group, out of backups and stopped ledger nodes' stores, none of which it changes.
// A store's copy has all that its log has, so it lacks nothing that an election would have kept.
class Salvage {
 public:
  // Both check what they are given, and refuse a source of another cluster than the ones before. An
  // incremental backup's bases must be added too, in any order.
  Status add_backup(BackupReader& reader);
  Status add_store(const std::filesystem::path& folder);

  // Of the ledger nodes that any source knows.
  const std::set<std::string>& ledger_addresses() const { return ledger_addresses_; }

  // A doubt is a reason to refuse that the operator may overrule. Each says what that would give up.
  void doubt(std::string reason) { doubts_.push_back(std::move(reason)); }
  const std::vector<std::string>& doubts() const { return doubts_; }

  // For each group, takes the latest copy in Raft's order of those that hold all that any other has applied.
  // If none does they conflict, which is a doubt. Call it once, after adding and before what follows.
  Status choose();

  bool has(raft::GroupId group) const { return copies_.contains(group); }
  const std::string& source_of(raft::GroupId group) const { return chosen(group).source->name; }

  // Loads group 0, and leaves its rows in `rows`. kNotFound if no source has it.
  Status load_state(control::ClusterState& state, raft::MemoryStore& rows) const;

  // Visits the states of the other groups, as they are in a backup. It may add a doubt.
  Status read(const ChunkVisitor& visit);

  // Those that are yet to be applied to the group's state.
  const std::vector<std::string>& commands(raft::GroupId group) const { return chosen(group).commands; }

  // When the earliest source that it took was begun, by the clock of the machine that made it. 0 for a store.
  Nanos made_at() const;

 private:
  struct Source {
    std::string name;
    const Backup* backup = nullptr;
    std::map<raft::GroupId, raft::MemoryStore> kept;  // Of a backup's verdict groups: list_ends.h.
    bool has_pages = false;
    std::unique_ptr<raft::Store> store;
    std::map<raft::GroupId, raft::PrefixView> states;  // In the store.
  };
  struct Copy {
    Source* source = nullptr;
    const raft::View* rows = nullptr;
    std::tuple<uint64_t, raft::Term, raft::Index> end;  // After its incarnation.
    std::vector<std::string> commands;
    size_t committed = 0;  // So many of the first of them are known to be.
    ListEnds applied;
  };

  const Copy& chosen(raft::GroupId group) const { return copies_.at(group).front(); }
  // Gives the incarnation that the rows of group 0 are of.
  Result<uint64_t> learn_from(const raft::View& control, const std::string& name);
  Status check_cluster(const std::string& cluster, const std::string& name);
  Result<std::vector<const Backup*>> with_bases(const Backup& backup) const;
  Status find_list_ends();
  Status fetch_pages(Source& source);
  Status choose_among(raft::GroupId group, std::vector<Copy>& copies, const control::ClusterState& state);

  std::list<Backup> backups_;
  std::list<Source> sources_;
  std::map<raft::GroupId, std::vector<Copy>> copies_;
  std::string cluster_;
  std::set<std::string> ledger_addresses_;
  std::vector<std::string> doubts_;
};

// Cuts a group's rows into chunks, as they are in a backup.
Status visit_rows(const raft::View& rows, raft::GroupId group, const ChunkVisitor& visit);

}  // namespace cw::node
