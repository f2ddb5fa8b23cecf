#include "raft/follower.h"

#include <spdlog/spdlog.h>

namespace cw::raft {

void Follower::on_append(pb::Append& append) {
  forsake_if_contradicted(append.previous_index(), append.previous_term());
  if (!agrees_at(append.previous_index(), append.previous_term())) return reject(append);

  Index index = append.previous_index();
  for (pb::Entry& entry : *append.mutable_entries()) {
    if (forsake_if_contradicted(++index, entry.term())) return reject(append);
    if (!agrees_at(index, entry.term())) core_.log.add(index, std::move(entry));
  }
  agreed_ = std::max(agreed_, index);
  core_.commit = std::max(core_.commit, std::min(append.commit(), agreed_));
  core_.trim = append.trim();
  probe_ = std::max(probe_, append.probe());
  round_ = std::max(round_, append.round());
  answer_due_ |= append.answer();
  if (append.admit() == core_.boot) core_.recovering = false;
}

void Follower::on_chunk(const pb::Chunk& chunk) {
  const pb::Position& position = chunk.position();
  forsake_if_contradicted(position.index(), position.term());
  // Installing would discard the entries after the snapshot, which may have been acknowledged.
  if (!agrees_at(position.index(), position.term())) {
    const auto outcome = snapshot_.take(chunk, core_.state, core_.log);
    if (outcome == SnapshotReceiver::Outcome::kSaved) {
      // Waiting for the disk keeps a transfer from outrunning it.
      pb::ChunkAck& ack = *core_.send_after_sync(leader_).mutable_chunk_ack();
      ack.set_transfer(chunk.transfer());
      ack.set_number(chunk.number());
    }
    if (outcome != SnapshotReceiver::Outcome::kInstalled) return;
  }
  agreed_ = std::max(agreed_, position.index());
  core_.commit = std::max(core_.commit, position.index());
  answer_due_ = true;
}

void Follower::flush() {
  const Index durable = std::min(agreed_, core_.log.durable());
  if (!answer_due_ && durable <= reported_durable_) return;
  answer_due_ = false;
  reported_durable_ = durable;
  pb::Ack& ack = *core_.send(leader_).mutable_ack();
  ack.set_probe(probe_);
  ack.set_round(round_);
  ack.set_index(agreed_);
  ack.set_durable(durable);
}

bool Follower::agrees_at(Index index, Term term) const {
  return index <= std::max(agreed_, core_.commit) || core_.log.holds(index, term);
}

// A leader differs from what is committed here only if more disks were damaged than the rule allows for. All
// that the replica has is then of a history that the group has left, so it begins again as a blank one.
bool Follower::forsake_if_contradicted(Index index, Term term) {
  Log& log = core_.log;
  if (index > core_.commit) return false;
  if (index < log.base() ? term <= log.term_at(log.base()) : term == log.term_at(index)) return false;
  spdlog::warn("group {} has lost entries that this replica had, whose copy is now replaced", core_.group);
  core_.state.clear_spare();
  core_.state.install_spare({}, log);
  core_.commit = agreed_ = reported_durable_ = 0;
  snapshot_ = {};
  return true;
}

void Follower::reject(const pb::Append& append) {
  pb::Ack& ack = *core_.send(leader_).mutable_ack();
  ack.set_probe(append.probe());
  ack.set_round(append.round());
  ack.set_rejected(true);
  ack.set_index(append.previous_index() > core_.log.last() ? core_.log.last()
                                                           : std::max(agreed_, core_.commit));
}

}  // namespace cw::raft
