#pragma once

#include "control/roster.h"
#include "raft/host.h"

namespace cw::control {

// A follower whose state is older than this sends its nodes away, within 2 s.
inline constexpr Nanos kLongestLag = 5 * kSecond;

// Verifiers are too many to all call group 0's leader, so each calls any replica, and followers pass their
// heartbeats on in batches. One of these runs on every ledger node, as both sender and receiver.
class HeartbeatRelay {
 public:
  HeartbeatRelay(Runtime& runtime, raft::Host& host, Roster& roster, raft::Address self);

  // A heartbeat that is lost on the way is not sent again: the next one is soon due.
  void pass_on(const pb::SyncRequest& request);

  // Whether this replica leads, or has lately both heard the leader and been heard by it, and keeps up. It
  // stays true through an election, which spares the cluster a rush of thousands of nodes looking for another
  // replica.
  bool in_touch() const;

  // Says how many nodes call this replica. Gives a replica that has far fewer, or "".
  raft::Address emptier_than(size_t callers);

 private:
  struct Load {
    size_t callers = 0;
    Nanos heard_at = kLongAgo;
  };

  pb::Heartbeats emptiest() const;
  void send();
  Result<pb::Heartbeats> receive(const pb::Heartbeats& batch);

  Runtime& runtime_;
  raft::Host& host_;
  Roster& roster_;
  const raft::Address self_;
  pb::Heartbeats waiting_;  // Emptied many times a second, whether or not there is a leader.
  // It counts beats and reads no clock, so that waking from a stall of its own sends no caller away.
  int beats_in_touch_ = 0;
  raft::Index owed_ = 0;  // The leader had applied this,
  int beats_behind_ = 0;  // so long ago.
  size_t callers_ = 0;
  std::map<raft::Address, Nanos> rates_due_;  // By relay.
  std::map<raft::Address, Load>
      others_;  // The leader hears of every relay, and a relay of the emptiest replica.
};

}  // namespace cw::control
