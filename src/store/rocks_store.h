#pragma once

#include <filesystem>
#include <memory>

#include "raft/store.h"

namespace cw::io {

// Runs whenever a store has opened, before anything else can use it. Its error becomes the store's failure.
using OnOpen = std::function<Status(raft::Store& store)>;

// Opens the RocksDB database in `folder`, making an empty one if there is none.
//
// A database that has a hole or a damaged file is moved to "<folder>.corrupt" and an empty one takes its
// place, for the replicas to fill from their peers. A database of another format version is refused and left
// alone. If the disk is full, the store is returned in its failed state, and `reopen` succeeds once there is
// room.
Result<std::unique_ptr<raft::Store>> open_rocks_store(const std::filesystem::path& folder,
                                                      OnOpen on_open = {});

struct StoreCopy {
  std::unique_ptr<raft::Store> store;  // It refuses writes, and can still be read afterward.
  std::string damage;                  // If set, the store has only the writes from before this.
};

// Opens a database that may be the only copy. It checks every file and changes none. It refuses one that is
// in use, or that has no sound first part. A last write that a crash has torn is no damage.
Result<StoreCopy> read_rocks_store(const std::filesystem::path& folder);

// The room that a store needs free on a disk of that size, to go on writing and erasing. A flush, a
// compaction or a start writes its output before it frees its input, and in a small store that may be all of
// it.
uint64_t disk_reserve(uint64_t capacity, uint64_t store_bytes);

// Of its tables and buffers. `store` is from open_rocks_store().
uint64_t bytes_of(const raft::Store& store);

// Begins to give back the room of erased rows, which otherwise waits for further writes. `store` is from
// open_rocks_store().
void reclaim_room(raft::Store& store);

}  // namespace cw::io
