#include "raft/snapshot.h"

namespace cw::raft {
namespace {

constexpr int kResendTicks = 20;

}  // namespace

SnapshotSender::SnapshotSender(uint64_t transfer, const SavedState& state, const Log& log, size_t chunk_bytes)
    : transfer_(transfer),
      position_(log.position_at(state.applied())),
      chunk_bytes_(chunk_bytes),
      store_(state.snapshot_store()),
      state_(*store_, state.prefix()) {}

Status SnapshotSender::write_chunk(pb::Chunk& chunk) {
  resend_in_ = kResendTicks;
  next_key_.reset();
  size_t bytes = 0;
  Status scanned = state_.scan(first_key_, "", [&](std::string_view key, std::string_view value) {
    if (bytes >= chunk_bytes_) {
      next_key_ = key;
      return false;
    }
    pb::Row& row = *chunk.add_rows();
    row.set_key(key.data(), key.size());
    row.set_value(value.data(), value.size());
    bytes += key.size() + value.size();
    return true;
  });
  chunk.set_transfer(transfer_);
  chunk.set_number(number_);
  *chunk.mutable_position() = position_;
  chunk.set_last(!next_key_);
  return scanned;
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
