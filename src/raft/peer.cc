#include "raft/peer.h"

namespace cw::raft {
namespace {

// A member that answers is waited for longer, so that a long snapshot is not overtaken by the log's trimming.
constexpr size_t kReachableAllowance = 8;

}  // namespace

Peer::Peer(Core& core, Address address, uint64_t& serial)
    : core_(core), address_(std::move(address)), serial_(serial) {
  probe_at(core_.log.last());
}

void Peer::tick(bool heartbeat) {
  silent_ticks_ = std::min(silent_ticks_ + 1, kSilenceTicks);
  known_.unsynced_ticks = known_.durable < sent_ ? std::min(known_.unsynced_ticks + 1, kStallTicks) : 0;
  heartbeat_due_ |= heartbeat;
  const bool owes = !streaming_ || known_.recovering || known_.durable < sent_ || known_.round < sent_round_;
  answer_wanted_ |= heartbeat && (owes || silent_ticks_ >= kQuietTicks);
  if (snapshot_ && !silent()) snapshot_->tick();
}

void Peer::heard(const pb::Message& message) {
  silent_ticks_ = 0;
  if (message.boot() != known_.boot) {
    if (known_.boot != 0) probe_at(core_.log.last());
    known_ = {.boot = message.boot()};
    sent_admission_ = false;
  }
  known_.recovering &= message.recovering();
}

void Peer::on_ack(const pb::Ack& ack) {
  known_.round = std::max(known_.round, ack.round());
  if (ack.rejected()) {
    if (ack.probe() != probe_ || snapshot_) return;
    if (ack.index() >= core_.log.base()) return probe_at(std::min(ack.index(), core_.log.last()));
    probe_at(core_.state.saved());
    snapshot_ =
        std::make_unique<SnapshotSender>(++serial_, core_.state, core_.log, core_.limits.message_bytes);
    given_up_ = false;
    return;
  }
  if (ack.index() > core_.log.last() || ack.durable() > ack.index()) return;
  if (ack.durable() > known_.durable) known_.unsynced_ticks = 0;
  known_.durable = std::max(known_.durable, ack.durable());
  if (!streaming_ && ack.index() >= sent_) {
    streaming_ = true;
    given_up_ = false;
    sent_ = ack.index();
    snapshot_.reset();
  }
}

void Peer::on_chunk_ack(const pb::ChunkAck& ack) {
  if (snapshot_) snapshot_->on_ack(ack);
}

void Peer::flush(uint64_t round) {
  if (sent_ < core_.log.base()) probe_at(core_.log.base());
  if (snapshot_ && snapshot_->due()) send_chunk();
  if (streaming_) send_entries(round);

  answer_wanted_ |= (round > sent_round_ && !silent()) || (admissible() && !sent_admission_);
  const bool commit_due =
      core_.announce_commits && streaming_ && std::min(core_.commit, sent_) > sent_commit_;
  if (answer_wanted_ || heartbeat_due_ || commit_due) new_append(round);
}

void Peer::probe_at(Index previous) {
  streaming_ = false;
  snapshot_.reset();
  probe_ = ++serial_;
  sent_ = previous;
  answer_wanted_ = true;
}

pb::Append& Peer::new_append(uint64_t round) {
  pb::Append& append = *core_.send(address_).mutable_append();
  append.set_previous_index(sent_);
  append.set_previous_term(core_.log.term_at(sent_));
  append.set_commit(core_.commit);
  append.set_trim(core_.trim);
  append.set_probe(probe_);
  append.set_round(round);
  append.set_answer(std::exchange(answer_wanted_, false) || round > sent_round_);
  if (admissible()) {
    append.set_admit(known_.boot);
    append.set_answer(true);
    sent_admission_ = true;
  }
  heartbeat_due_ = false;
  sent_commit_ = core_.commit;
  sent_round_ = round;
  return append;
}

void Peer::send_entries(uint64_t round) {
  const Log& log = core_.log;
  // They could not be synced before those under way anyway, and each message costs more than a small entry.
  if (known_.durable < sent_ && !heartbeat_due_ &&
      log.bytes_between(sent_, log.last()) < core_.limits.gather_bytes)
    return;
  while (sent_ < log.last() && log.bytes_between(known_.durable, sent_) < core_.limits.window_bytes) {
    const Index end = log.end_of_run(sent_ + 1, core_.limits.message_bytes);
    pb::Append& append = new_append(round);
    const Status read =
        log.read(sent_ + 1, end, [&](Index, const pb::Entry& entry) { *append.add_entries() = entry; });
    if (!read) core_.failure = read;
    sent_ = end;
  }
}

void Peer::send_chunk() {
  const Status read = snapshot_->write_chunk(*core_.send(address_).mutable_chunk());
  if (!read) core_.failure = read;
}

bool Peer::admissible() const {
  return known_.recovering && has_barrier() && std::min(core_.commit, known_.durable) >= known_.barrier;
}

bool Peer::caught_up() const {
  return reachable() && streaming_ && !recovering() && !stalled() &&
         core_.log.bytes_between(durable(), core_.commit) < core_.limits.window_bytes;
}

MemberStatus Peer::status() const {
  return {.address = address_,
          .reachable = reachable(),
          .recovering = recovering(),
          .receiving_snapshot = snapshot_ != nullptr,
          .stalled = stalled(),
          .lag = core_.commit - std::min(core_.commit, durable())};
}

Index Peer::trim_limit() {
  const Index needed = snapshot_ ? snapshot_->index() : known_.durable;
  const size_t allowance = core_.limits.log_bytes * (silent() ? 1 : kReachableAllowance);
  given_up_ |= core_.log.bytes_between(needed, core_.commit) > allowance;
  return given_up_ ? core_.commit : needed;
}

}  // namespace cw::raft
