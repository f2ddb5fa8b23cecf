#pragma once

#include "raft/saved_state.h"

namespace cw::raft {

std::string row_sum(std::string_view value);

// Cuts the state, as it was at one index, into chunks. One chunk is in flight at a time.
class SnapshotSender {
 public:
  // `held` is as in a ChunkRequest. Its ranges are apart, and none is empty.
  SnapshotSender(uint64_t transfer, const SavedState& state, const Log& log, size_t chunk_bytes,
                 std::vector<pb::Range> held = {});

  Index index() const { return position_.index(); }

  void tick() { --resend_in_; }
  // Whether the current chunk has yet to be sent, or has gone unanswered for too long.
  bool due() const { return resend_in_ <= 0; }
  Status write_chunk(pb::Chunk& chunk);
  void on_ack(const pb::ChunkAck& ack);

 private:
  Status add_rows(const std::string& begin, const std::string& end, size_t& bytes, pb::Chunk& chunk);
  Result<bool> leave_out(const pb::Range& held, pb::Chunk& chunk) const;

  uint64_t transfer_;
  pb::Position position_;
  size_t chunk_bytes_;
  std::unique_ptr<View> store_;
  PrefixView state_;
  std::vector<pb::Range> held_;

  uint64_t number_ = 0;
  std::string first_key_;
  std::optional<std::string> next_key_;  // Of the chunk after the current one, if there is one.
  int resend_in_ = 0;
};

// Gathers the chunks that one term's leader sends.
class SnapshotReceiver {
 public:
  enum class Outcome : uint8_t { kIgnored, kSaved, kInstalled };

  Outcome take(const pb::Chunk& chunk, SavedState& state, Log& log);

 private:
  uint64_t transfer_ = 0;
  uint64_t next_number_ = 0;
};

}  // namespace cw::raft
