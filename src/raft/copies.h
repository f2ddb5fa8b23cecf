#pragma once

#include <map>

#include "raft/core.h"
#include "raft/snapshot.h"

namespace cw::raft {

// The copies of a group's state that clients are reading, for backups. Each is of one moment.
class Copies {
 public:
  // A copy keeps the store from freeing space, so one that is not read for this long is dropped.
  static constexpr Nanos kPatience = 30 * kSecond;

  // A request may be repeated. Fails with kNotFound if the copy is gone, and must begin again.
  Result<pb::Chunk> read(const Core& core, const pb::ChunkRequest& request, Nanos now);
  void drop_idle(Nanos now);

 private:
  struct Copy {
    std::unique_ptr<SnapshotSender> sender;
    Nanos read_at = 0;
  };

  std::map<uint64_t, Copy> copies_;  // By transfer.
};

}  // namespace cw::raft
