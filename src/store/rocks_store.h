#pragma once

#include <filesystem>
#include <memory>

#include "raft/store.h"

namespace cw::io {

// Opens the RocksDB database in `folder`, making an empty one if there is none.
//
// A database that has a hole or a damaged file is moved to "<folder>.corrupt" and an empty one takes its
// place, for the replicas to fill from their peers. A database of another format version is refused and left
// alone. If the disk is full, the store is returned in its failed state, and `reopen` succeeds once there is
// room.
Result<std::unique_ptr<raft::Store>> open_rocks_store(const std::filesystem::path& folder);

// Begins to give back the room of erased rows, which otherwise waits for further writes. `store` is one of
// those.
void reclaim_room(raft::Store& store);

}  // namespace cw::io
