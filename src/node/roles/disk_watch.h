#pragma once

#include <deque>
#include <filesystem>

#include "control/directory.h"

namespace cw::node {

// Forecasts when a ledger node's disk will be down to its reserve: the room that verdicts leave for group 0,
// and for erasing them.
class DiskWatch {
 public:
  void note(const std::filesystem::space_info& space, uint64_t store_bytes, Nanos now);

  uint64_t free_bytes() const { return free_; }
  const pb::DiskRoom& room() const { return room_; }

 private:
  struct Sample {
    Nanos hour = 0;
    uint64_t most_free = 0;  // A compaction takes room for a moment, and gives it back.
  };

  std::deque<Sample> samples_;  // Of the last day.
  uint64_t free_ = 0;
  pb::DiskRoom room_;
};

// Whether a verdict group may save more. It may fill a minority of its own disks, and of group 0's.
bool has_room_for_verdicts(const control::Directory& directory, uint32_t group);

}  // namespace cw::node
