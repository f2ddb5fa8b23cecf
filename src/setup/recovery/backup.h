#pragma once

#include <map>
#include <span>

#include "raft/memory_store.h"
#include "setup/recovery/backup_file.h"

namespace cw::node {

// What a backup's file holds. The reader must outlive it.
struct Backup {
  struct Group {
    raft::pb::Position position;
    uint64_t first_piece = 0;               // Of its last copy, among all the pieces of the file.
    std::vector<raft::pb::Range> left_out;  // In order. These rows are its base's.
    std::vector<raft::pb::Range> held;      // What a backup that builds on this one need not fetch.
  };

  // Fails unless the file is sound, and has a whole last copy of each group.
  static Result<Backup> check(BackupReader& reader);

  BackupReader* reader = nullptr;
  BackupLabel label;
  std::map<raft::GroupId, Group> groups;
  raft::MemoryStore control;  // Group 0's rows, of which none is ever left out.
};

// Adds the chunk's rows. One that is numbered 0 first empties the store.
Status put_rows(const raft::pb::Chunk& chunk, raft::MemoryStore& rows);

// Visits the first backup as if it had left nothing out. Each of the others is the base of the one before it,
// and the last is whole. A group's chunks are numbered in order, but its rows come in any. Gives the
// number of lists that begin with rows which it left out and its bases lack.
Result<size_t> read_with_bases(std::span<const Backup* const> backups, const ChunkVisitor& visit);

}  // namespace cw::node
