#pragma once

#include <deque>
#include <map>

#include "raft.pb.h"
#include "raft/store.h"
#include "raft/tuning.h"
#include "raft/types.h"

namespace cw::raft {

// A replica's term and entries, in the store. The entries after `base` are present. Terms and sizes are
// also in memory, and so are the latest entries.
//
// Writes return nothing, because a store's failure is lasting: what was not written never becomes durable.
class Log {
 public:
  using Visitor = std::function<void(Index index, const pb::Entry& entry)>;

  using End = std::pair<Term, Index>;  // Of two logs, the one with the greater end is more up to date.

  Log(Store& store, GroupId group, const Limits& limits) : store_(store), group_(group), limits_(limits) {}

  Status load();
  // Erases the group from the store, state and all, but keeps the term and furthest_end(). Without them a
  // replica that left and joined again would be one more lost disk to anyone who missed its leaving.
  Status erase();

  Term term() const { return term_; }
  void set_term(Term term);

  Index base() const { return base_.index(); }
  Index last() const { return base() + slots_.size(); }
  End end() const { return {term_at(last()), last()}; }
  End furthest_end() const { return std::max(end(), erased_end_); }
  Index committed_at_load() const { return committed_at_load_; }  // By what its entries said.
  // These take an index from base() to last().
  Term term_at(Index index) const;
  pb::Position position_at(Index index) const;
  bool holds(Index index, Term term) const;
  // The size of the entries in (after, through], counting only those that are present.
  uint64_t bytes_between(Index after, Index through) const;

  // Members take effect as soon as they are in the log.
  const pb::Members& members() const { return members_at(last()); }
  const pb::Members& members_at(Index index) const;
  Index members_index() const { return members_.empty() ? base() : members_.rbegin()->first; }

  // Puts `entry` at `index`, in place of that entry and all later ones.
  void put(Index index, pb::Entry entry) {
    add(index, std::move(entry));
    write_out();
  }
  // Many entries can share one write. It must be made before any of them is applied.
  void add(Index index, pb::Entry entry);
  void write_out();
  // The last index of a run from `first` that fits in `bytes`, or `first` if even that one does not.
  Index end_of_run(Index first, size_t bytes) const;
  Status read(Index first, Index through, const Visitor& visit) const;

  // Lets go of applied entries: from memory beyond a limit, and from the store those up to `trim`.
  void release(Index applied, Index trim);
  // Empties the log and restarts it at `base`, in one write with `also`.
  void reset(const pb::Position& base, Batch also);

  // A sync of the store covers what was written before sync_started.
  bool needs_sync() const { return durable_.term != term_ || durable_.index != last(); }
  void sync_started() {
    write_out();
    syncing_ = {term_, last()};
  }
  void sync_finished() {
    durable_ = syncing_;
    unsynced_ticks_ = 0;
  }
  void tick() { unsynced_ticks_ = needs_sync() ? std::min(unsynced_ticks_ + 1, kStallTicks) : 0; }
  bool stalled() const { return unsynced_ticks_ == kStallTicks; }
  Index durable() const { return durable_.index; }
  bool term_is_durable() const { return durable_.term == term_; }

 private:
  struct Slot {
    Term term;
    uint64_t bytes_through;
  };
  struct Saved {
    Term term = 0;
    Index index = 0;
  };

  Status load_record(const std::string& key, google::protobuf::MessageLite& record) const;
  Status load_entries();
  Status write(Batch changes);  // After those that wait.
  void remember(const pb::Entry& entry, size_t size);
  void forget_after(Index index);
  void trim_through(Index index);
  uint64_t bytes_through(Index index) const;
  Index first_cached() const { return last() + 1 - cache_.size(); }
  Error damaged(Index index) const;

  Store& store_;
  GroupId group_;
  Limits limits_;

  Term term_ = 0;
  End erased_end_;
  Index committed_at_load_ = 0;
  Batch unwritten_;
  pb::Position base_;
  uint64_t bytes_through_base_ = 0;
  std::deque<Slot> slots_;
  std::deque<pb::Entry> cache_;  // Ends at last().
  std::map<Index, pb::Members> members_;
  Saved syncing_;
  Saved durable_;
  int unsynced_ticks_ = 0;
};

}  // namespace cw::raft
