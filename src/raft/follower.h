#pragma once

#include "raft/core.h"
#include "raft/snapshot.h"

namespace cw::raft {

// Copies the log of one term's leader.
class Follower {
 public:
  Follower(Core& core, Address leader) : core_(core), leader_(std::move(leader)) {}

  const Address& leader() const { return leader_; }

  // Takes the entries out of `append`.
  void on_append(pb::Append& append);
  void on_chunk(const pb::Chunk& chunk);
  // Acknowledges what has reached the disk, and answers the leader if it asked.
  void flush();

 private:
  bool agrees_at(Index index, Term term) const;
  bool forsake_if_contradicted(Index index, Term term);
  void reject(const pb::Append& append);

  Core& core_;
  Address leader_;
  // The log is the leader's up to here. Entries beyond it may be left from an earlier term, and are never
  // acknowledged or committed.
  Index agreed_ = 0;
  Index reported_durable_ = 0;
  uint64_t probe_ = 0;
  uint64_t round_ = 0;
  bool answer_due_ = false;
  SnapshotReceiver snapshot_;
};

}  // namespace cw::raft
