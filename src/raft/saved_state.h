#pragma once

#include "raft/log.h"
#include "raft/overlay.h"

namespace cw::raft {

// A state machine's keys, and the index of the last entry applied to them.
//
// The keys are in one of two slots. A snapshot arrives in the spare slot, and one write then swaps them. So a
// replica that crashes halfway has lost nothing that it had acknowledged.
class SavedState {
 public:
  SavedState(Store& store, GroupId group);

  Status load();

  Index applied() const { return applied_; }
  const View& view() const { return view_; }  // As of applied().
  // How far the store itself has the state, and so a snapshot of it. The log must keep what follows.
  Index saved() const { return saved_; }
  size_t unsaved_rows() const { return unsaved_.rows(); }
  // For reading the keys in a snapshot of the store.
  const std::string& prefix() const { return view_.prefix(); }
  std::unique_ptr<View> snapshot_store() const { return store_.snapshot(); }

  Batch new_changes() const { return Batch(prefix()); }
  // Both take the changes of the entries up to `index`. Deferred ones reach the store with the next save.
  Status defer(Index index, Batch changes);
  Status save(Index index, Batch changes);

  void clear_spare();
  void fill_spare(const pb::Chunk& chunk);
  // Makes the spare slot the state as of `position`, and restarts the log there.
  void install_spare(const pb::Position& position, Log& log);
  // Calls the present state, with `changes`, that of `position`, and restarts the log there.
  void restart_at(const pb::Position& position, Batch changes, Log& log);
  uint64_t installs() const { return installs_; }

 private:
  Batch applied_record() const;
  Batch erase_spare() const;

  Store& store_;
  GroupId group_;
  Index applied_ = 0;
  Index saved_ = 0;
  bool slot_ = false;
  Overlay unsaved_;
  PrefixView view_;
  uint64_t installs_ = 0;
};

}  // namespace cw::raft
