#pragma once

#include <map>
#include <memory>

#include "base/runtime.h"
#include "verify/clock_note.h"
#include "verify/tap_clock.h"

namespace cw::verify {

// The clocks of one ledger group's replicas, for the chains whose taps all share a machine. Such taps stand
// still together, and with the verifier too if it is there, so only another machine's clock can bear them
// out. A replica's serves whoever leads, and outlasts its process.
//
// It asks them the time every second for as long as it lives.
class ReplicaClocks : public std::enable_shared_from_this<ReplicaClocks> {
 public:
  using Addresses = std::function<std::vector<std::string>()>;

  static std::shared_ptr<ReplicaClocks> watch(Runtime& runtime, Addresses addresses);

  // Asks them now. `done` runs later: as soon as the present is borne out, or else when all have answered or
  // failed to.
  void ask(Runtime::Task done);

  // Up to this time our machine has not stood still, unless before doubt_until() or before the first answer.
  // It is kLongAgo until that answer, and kForever while the group needs no other machine and has none.
  Nanos through() const { return is_alone_ ? kForever : through_; }
  Nanos doubt_until() const { return doubt_until_; }

  // A majority has answered, so any note of theirs can be compared with some of them.
  bool are_known() const {
    return through() > kLongAgo && (is_alone_ || 2 * replicas_.size() > asked_.size());
  }

  // As they were placed before any standstill that doubt_until() has yet to show.
  PlacedClocks clocks() const;

 private:
  struct Replica {
    uint64_t machine = 0;
    TapClock clock;
    Nanos heard_at = kLongAgo;
    Nanos agrees_since = kForever;
    PlacedClock placed;          // As last borne out,
    Nanos placed_at = kLongAgo;  // and when.
  };

  struct Round {
    Nanos began = 0;
    size_t asked = 0;
    size_t awaited = 0;
    size_t own_answers = 0;
    size_t other_answers = 0;
    std::vector<Runtime::Task> waiting;
    bool is_over = false;
  };

  ReplicaClocks(Runtime& runtime, Addresses addresses)
      : runtime_(runtime), addresses_(std::move(addresses)) {}

  void keep_asking();
  void begin_round();
  void take(Round& round, const std::string& address, uint64_t machine, Nanos theirs);
  void review(Round& round);
  void place_agreeing();
  bool is_own(const Replica& replica) const { return replica.machine == runtime_.machine(); }

  Runtime& runtime_;
  Addresses addresses_;
  std::map<std::string, Replica> replicas_;  // Those that have answered.
  std::vector<std::string> asked_;           // In the last round,
  Nanos asked_at_ = kLongAgo;                // and when.
  std::vector<Runtime::Task> waiting_;       // For the next.
  Nanos through_ = kLongAgo;
  Nanos doubt_until_ = kLongAgo;
  bool is_alone_ = false;
};

}  // namespace cw::verify
