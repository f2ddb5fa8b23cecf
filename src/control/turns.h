#pragma once

#include <deque>

#include "base/alarm.h"
#include "raft/host.h"

namespace cw::control {

// Orders people's commands at group 0's leader. A sender first asks for a turn, and commands enter the log in
// the order of their turns, each turn once, and only in the term that gave it. So however long the network
// holds a command, it never follows one that was begun after its sender had given up. It needs no clock for
// that: time only decides how long the queue waits for a command. It must last until the runtime has stopped.
class Turns {
 public:
  static constexpr Nanos kRightOfWay =
      500 * kMillisecond;                      // Then later turns may pass an unused one, which ends it.
  static constexpr Nanos kLife = 3 * kSecond;  // Then it ends anyway.

  Turns(Runtime& runtime, raft::Host& host) : runtime_(runtime), host_(host) {}

  // Only where the host leads group 0.
  uint64_t give();

  // As Host::propose. Fails with kConflict, having done nothing, if the turn has ended or been used.
  void propose(uint64_t turn, std::string command, Runtime::Reply reply);

 private:
  struct Turn {
    Nanos given_at = 0;
    raft::Term term = 0;
    std::string command;
    Runtime::Reply reply;  // Empty until the command has come.
  };

  raft::Term term() const;
  void advance();

  Runtime& runtime_;
  raft::Host& host_;
  std::deque<Turn> queue_;
  uint64_t first_ = 0;  // The number of the queue's first. It is drawn anew when the queue is empty.
  size_t waiting_ = 0;  // Commands in the queue.
  Alarm alarm_{runtime_, [this] { advance(); }};
};

}  // namespace cw::control
