#pragma once

#include <deque>

#include "captures/doubts.h"

// What a live tap or verifier knows and a capture does not say. Each of these follows the packets of a point
// or two, and tells Doubts which blocks they leave unknown.
namespace cw::verify {

// Follows both sides of a function that may drop, and doubts the drops that may not be its policy.
class FunctionWatch {
 public:
  // With `missed_some`, the capture of its input says that it lacks packets.
  FunctionWatch(Doubts& doubts, const pb::Function& function, bool missed_some)
      : doubts_(doubts), name_(function.name()), may_send_(function.may_send()), missed_some_(missed_some) {}

  // Each is called with null at its capture's end.
  void entered(const Aligner::Placed* placed);
  void left(const Aligner::Placed* placed);

 private:
  void note_silence(Nanos until);

  Doubts& doubts_;
  std::string name_;
  bool may_send_;
  bool missed_some_;
  std::deque<Nanos> inside_;  // Those that entered after the last one left.
  Nanos last_left_ = kLongAgo;
  bool ended_ = false;
};

// Without an entry capture, only the manifest's count of unhealthy packets can show that a packet was
// undeliverable from the start. No MAC does. This doubts the runs whose killed packets it does not explain.
// It also doubts a run whose missing packet may have come too late, which only an entry could prove.
class FirstLinkWatch {
 public:
  explicit FirstLinkWatch(Doubts& doubts) : doubts_(doubts) {}

  void sent(const tap::Run& run);
  void arrived(const Aligner::Placed* placed);  // At the first capture; null at its end.

 private:
  struct Stretch {
    Nanos first = kForever;
    Nanos last = kLongAgo;
    uint32_t unhealthy = 0;
    uint32_t unhealthy_sum = 0;
    uint32_t packets = 0;
  };

  // The packets that a stretch was short of, or had too many if that is negative.
  struct Debt {
    Nanos first = 0;
    Nanos last = 0;
    Nanos clock = 0;  // Of its last packet.
    int64_t packets = 0;
    Nanos first_arrived = 0;
  };

  void settle_debts(Debt stretch);

  Doubts& doubts_;
  std::deque<Debt> debts_;     // All have the same sign.
  std::vector<Nanos> clocks_;  // Of the first packets since the last run ended.
  std::deque<Stretch> runs_;
  Stretch seen_;  // Since the last run ended. Its times are those of its killed packets.
  bool spoilt_ = false;
  Nanos first_arrived_ = 0;
  Nanos last_arrived_ = 0;
  Nanos last_clock_ = 0;
};

}  // namespace cw::verify
