#include "raft/snapshot.h"

#include <algorithm>

#include "base/key.h"

namespace cw::raft {
namespace {

constexpr int kResendTicks = 20;
constexpr size_t kBytesForARange = 8 << 10;  // To leave one out takes as long as to send these.

}  // namespace

std::string row_sum(std::string_view value) { return Key().derive(value).to_bytes(); }

SnapshotSender::SnapshotSender(uint64_t transfer, const SavedState& state, const Log& log, size_t chunk_bytes,
                               std::vector<pb::Range> held)
    : transfer_(transfer),
      position_(log.position_at(state.saved())),
      chunk_bytes_(chunk_bytes),
      store_(state.snapshot_store()),
      state_(*store_, state.prefix()),
      held_(std::move(held)) {}

Status SnapshotSender::write_chunk(pb::Chunk& chunk) {
  resend_in_ = kResendTicks;
  next_key_.reset();
  size_t bytes = 0;
  std::string from = first_key_;
  for (auto held = std::ranges::lower_bound(held_, from, {}, &pb::Range::begin); held != held_.end();
       ++held) {
    if (Status added = add_rows(from, held->begin(), bytes, chunk); !added) return added;
    if (!next_key_ && bytes >= chunk_bytes_) next_key_ = held->begin();
    if (next_key_) break;
    const Result<bool> left_out = leave_out(*held, chunk);
    if (!left_out) return left_out.error();
    from = *left_out ? held->end() : held->begin();
    bytes += kBytesForARange;
  }
  Status scanned = next_key_ ? Status() : add_rows(from, "", bytes, chunk);
  chunk.set_transfer(transfer_);
  chunk.set_number(number_);
  *chunk.mutable_position() = position_;
  chunk.set_last(!next_key_);
  return scanned;
}

// If the chunk fills first, it sets next_key_. It takes one row in any case, so that the next chunk begins
// later.
Status SnapshotSender::add_rows(const std::string& begin, const std::string& end, size_t& bytes,
                                pb::Chunk& chunk) {
  return state_.scan(begin, end, [&](std::string_view key, std::string_view value) {
    if (bytes >= chunk_bytes_ && !chunk.rows().empty()) {
      next_key_ = key;
      return false;
    }
    pb::Row& row = *chunk.add_rows();
    row.set_key(key.data(), key.size());
    row.set_value(value.data(), value.size());
    bytes += key.size() + value.size();
    return true;
  });
}

Result<bool> SnapshotSender::leave_out(const pb::Range& held, pb::Chunk& chunk) const {
  const auto at_end = state_.get(held.end());
  if (!at_end) return at_end.error();
  if (!*at_end || row_sum(**at_end) != held.end_sum()) return false;
  const Status scanned = state_.scan(held.begin(), held.end(), [&](std::string_view first, std::string_view) {
    pb::Range& range = *chunk.add_left_out();
    range.set_begin(first.data(), first.size());
    range.set_end(held.end());
    return false;
  });
  return scanned ? Result<bool>(true) : scanned.error();
}

void SnapshotSender::on_ack(const pb::ChunkAck& ack) {
  if (ack.transfer() != transfer_ || ack.number() != number_ || !next_key_) return;
  ++number_;
  first_key_ = *std::exchange(next_key_, std::nullopt);
  resend_in_ = 0;
}

SnapshotReceiver::Outcome SnapshotReceiver::take(const pb::Chunk& chunk, SavedState& state, Log& log) {
  if (chunk.transfer() > transfer_ && chunk.number() == 0) {
    transfer_ = chunk.transfer();
    next_number_ = 0;
    state.clear_spare();
  }
  if (chunk.transfer() != transfer_ || chunk.number() > next_number_) return Outcome::kIgnored;
  if (chunk.number() < next_number_) return Outcome::kSaved;  // Its acknowledgement may have been lost.

  ++next_number_;
  state.fill_spare(chunk);
  if (!chunk.last()) return Outcome::kSaved;
  state.install_spare(chunk.position(), log);
  return Outcome::kInstalled;
}

}  // namespace cw::raft
