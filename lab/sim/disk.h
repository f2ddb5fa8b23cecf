#pragma once

#include <vector>

#include "lab/sim/dice.h"
#include "raft/memory_store.h"

namespace cw::sim {

// A store with the faults of a disk. It outlives the crashes of its process.
class Disk final : public raft::Store {
 public:
  using Image = raft::MemoryStore;

  explicit Disk(uint64_t seed) : dice_(seed) {}

  Result<std::optional<std::string>> get(std::string_view key) const override { return live_.get(key); }
  Status scan(std::string_view begin, std::string_view end, const Visitor& visit) const override;
  Status scan_back(std::string_view begin, std::string_view end, const Visitor& visit) const override;
  Error condemn(std::string_view cause) const override;
  Status write(const raft::Batch& batch) override;
  Status sync() override;
  std::unique_ptr<View> snapshot() const override { return live_.snapshot(); }
  Status failure() const override { return failure_; }
  Status reopen() override;

  // Forgets the unsynced writes: all of them half the time, and otherwise those after a random one.
  void crash();

  // What a backup would hold now. Restore it, or wipe the disk, while the process is down.
  const Image& image() const { return synced_; }
  void restore(const Image& image);
  void wipe() { restore({}); }

  void set_full(bool full) { full_ = full; }
  void fail_next_sync() { sync_will_fail_ = true; }
  // A planted fault, to show that a checker notices early acknowledgements: syncs succeed and save nothing.
  void set_lying(bool lying) { lying_ = lying; }

  uint64_t syncs() const { return syncs_; }

 private:
  void save_first(size_t count);

  Dice dice_;
  Image live_;
  Image synced_;
  std::vector<raft::Batch> unsynced_;
  Status failure_;
  bool full_ = false;
  bool sync_will_fail_ = false;
  bool lying_ = false;
  uint64_t syncs_ = 0;
};

}  // namespace cw::sim
