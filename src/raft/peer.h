#pragma once

#include "raft/core.h"
#include "raft/snapshot.h"
#include "raft/status.h"

namespace cw::raft {

// A leader's dealings with one other member: finding where their logs agree, streaming entries from there,
// or sending a snapshot.
class Peer {
 public:
  // `serial` numbers the probes and transfers of a term, and outlives the peer.
  Peer(Core& core, Address address, uint64_t& serial);

  void tick(bool heartbeat);
  // Call it with each message of this term, before on_ack or on_chunk_ack.
  void heard(const pb::Message& message);
  void on_ack(const pb::Ack& ack);
  void on_chunk_ack(const pb::ChunkAck& ack);
  void flush(uint64_t round);

  Index durable() const { return known_.durable; }
  uint64_t round() const { return known_.round; }
  bool recovering() const { return known_.recovering; }
  bool reachable() const { return known_.boot != 0 && !silent(); }
  bool silent() const { return silent_ticks_ >= kSilenceTicks; }
  // An idle member that is well answers this often.
  bool heard_lately() const { return known_.boot != 0 && silent_ticks_ < kQuietTicks + 2 * kHeartbeatTicks; }
  // A new leader has not seen how long a sync has been owed, so it asks for one of its own term first.
  bool stalled() const {
    return known_.unsynced_ticks == kStallTicks || !core_.log.holds(known_.durable, core_.log.term());
  }
  bool caught_up() const;
  MemberStatus status() const;

  // The entry that must be committed, and on this member's disk, before it may count. See Leader::admit.
  bool needs_barrier() const { return known_.boot != 0 && known_.recovering && !has_barrier(); }
  bool has_barrier() const { return known_.barrier != 0; }
  void set_barrier(Index index) { known_.barrier = index; }

  // The log may be trimmed up to here without costing this member a snapshot, or it is too far behind to
  // wait for.
  Index trim_limit();

 private:
  // What one boot of the member has said. None of it holds for another boot.
  struct Known {
    uint64_t boot = 0;
    bool recovering = true;
    Index barrier = 0;
    Index durable = 0;
    uint64_t round = 0;
    int unsynced_ticks = 0;  // Since `durable` last rose, or there was nothing to sync.
  };

  void probe_at(Index previous);
  pb::Append& new_append(uint64_t round);
  void send_entries(uint64_t round);
  void send_chunk();
  bool admissible() const;

  Core& core_;
  Address address_;
  uint64_t& serial_;

  Known known_;
  int silent_ticks_ = 0;
  bool given_up_ = false;

  bool streaming_ = false;  // Otherwise it is probing, or sending a snapshot.
  uint64_t probe_ = 0;
  Index sent_ = 0;  // The next append follows this entry.
  Index sent_commit_ = 0;
  uint64_t sent_round_ = 0;
  bool sent_admission_ = false;
  bool answer_wanted_ = false;
  bool heartbeat_due_ = false;
  std::unique_ptr<SnapshotSender> snapshot_;
};

}  // namespace cw::raft
