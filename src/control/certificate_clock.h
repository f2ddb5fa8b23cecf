#pragma once

#include "raft/host.h"

namespace cw::control {

// Moves the clock on which certificates age, while this node leads group 0.
//
// The clock follows the wall clock, but at most twice as fast as time passes. So however far a wall clock
// steps, every running node has nearly half a certificate's life in which to renew it.
class CertificateClock {
 public:
  // `issued` and `life` are of this node's certificate. They give the clock its start and its pace.
  CertificateClock(Runtime& runtime, raft::Host& host, Nanos issued, Nanos life);

  // Call it often.
  void tick();

 private:
  Runtime& runtime_;
  raft::Host& host_;
  const Nanos issued_;
  const Nanos step_;
  Nanos seen_ = 0;     // The clock's last reading,
  Nanos seen_at_ = 0;  // and when that came, on the runtime's.
  bool proposing_ = false;
};

}  // namespace cw::control
