#pragma once

#include "control/client.h"
#include "raft/host.h"

namespace cw::control {

// Moves the clock on which certificates age. Group 0's leader does that, at the pace of its own certificate.
// Any replica steps in for a node whose certificate is shorter, which would else expire in one step.
//
// The clock follows the wall clock, but at most twice as fast as time passes. So however far a wall clock
// steps, every running node has nearly half a certificate's life in which to renew it.
class CertificateClock {
 public:
  // `issued` and `life` are of this node's certificate. They give the clock its start and its pace.
  CertificateClock(Runtime& runtime, raft::Host& host, Client& client, Nanos issued, Nanos life);

  // A node with a certificate of this life has called.
  void note_life(Nanos life);

  // Call it often.
  void tick();

 private:
  Runtime& runtime_;
  raft::Host& host_;
  Client& client_;
  const Nanos issued_;
  const Nanos life_;
  Nanos shortest_ = 0;               // Of the callers' lives,
  Nanos shortest_until_ = kLongAgo;  // and how long that counts.
  Nanos seen_ = 0;                   // The clock's last reading,
  Nanos seen_at_ = 0;                // and when that came, on the runtime's.
  bool proposing_ = false;
};

}  // namespace cw::control
