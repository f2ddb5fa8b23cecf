#pragma once

#include <map>
#include <set>

#include "raft.pb.h"
#include "raft/store.h"
#include "raft/types.h"
#include "setup/recovery/running_members.h"

namespace cw::node {

// Fills one ledger node's new store from a backup's pieces. The node gets the groups of which it was a
// member.
class BackupLoader {
 public:
  BackupLoader(raft::Store& store, raft::Address self) : store_(store), self_(std::move(self)) {}

  // A piece numbered 0 begins its group again, perhaps with other members.
  Status add(raft::GroupId group, const raft::pb::Chunk& chunk);
  // Fails unless every group's last copy is whole. The store is then to be thrown away.
  Status finish(uint64_t stamp);

  // Of all the groups.
  std::set<raft::Address> members() const;
  CopyEnds ends() const;

 private:
  struct Copy {
    raft::pb::Position position;
    uint64_t transfer = 0;
    uint64_t pieces = 0;
    bool whole = false;
    bool own = false;
  };

  raft::Store& store_;
  const raft::Address self_;
  std::map<raft::GroupId, Copy> copies_;
};

}  // namespace cw::node
