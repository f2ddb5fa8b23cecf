#pragma once

#include "base/backoff.h"
#include "raft/types.h"

namespace cw::raft {

// How a client looks for a replica that will serve it: whom to try, how long to wait for an answer, and how
// long to pause in between. Each replica that it tries costs that replica a handshake, so a fleet that
// searched eagerly would keep a slow group slow.
class ReplicaSearch {
 public:
  struct Pace {
    Nanos patience = 0;  // With the first replicas that do not answer.
    Nanos least_pause = 0;
    Nanos longest_pause = 0;
  };

  ReplicaSearch(Runtime& runtime, const Pace& pace)
      : runtime_(runtime), patience_(pace.patience), backoff_(pace.least_pause, pace.longest_pause) {}

  // One of `members` at random, which spreads the clients. None is tried twice before all have been, and
  // `suspect` only if there is no other.
  Address next(const Addresses& members, const Address& suspect);

  // A replica that is slow to answer a newcomer may have a queue of them. To leave would waste its handshake
  // and join another queue, so once two have been too slow, each wait is twice the last.
  Nanos patience() const;
  void timed_out() { ++unanswered_; }
  void answered() { unanswered_ = 0; }

  // Notes a try that did not end the search, and gives the pause before the next.
  Nanos pause() { return backoff_.failed(runtime_); }

  // When the first such try was, or kForever.
  Nanos began_at() const { return backoff_.failing_since(); }

  void found();

 private:
  Runtime& runtime_;
  Nanos patience_;
  Backoff backoff_;
  Addresses tried_;
  int unanswered_ = 0;  // In a row.
};

}  // namespace cw::raft
