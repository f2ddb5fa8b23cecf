#pragma once

#include "raft/layout.h"

namespace cw::raft {

// Says that the operator has put this replica's disk back (seed.h), until it has recovered.
class RestoreMark {
 public:
  RestoreMark(Store& store, GroupId group) : store_(store), key_(layout::restored_key(group)) {}

  Status load() {
    const auto record = store_.get(key_);
    if (!record) return record.error();
    held_ = record->has_value();
    return {};
  }

  bool held() const { return held_; }

  void set(bool held) {
    if (std::exchange(held_, held) == held) return;
    Batch batch;
    held ? batch.put(key_, "") : batch.erase(key_);
    (void)store_.write(batch);
  }

 private:
  Store& store_;
  const std::string key_;
  bool held_ = false;
};

}  // namespace cw::raft
