#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "verify/recover/stream.h"

namespace cw::recover {

// Finds the packets of runs that were fetched in full among the traces of the point below, as those come.
//
// No verdict rests on it. It gives the packets their exit times, and shows where the next run's traces begin.
class Awaited {
 public:
  // What is found for a packet that the point below never had.
  static constexpr Trace kLost{.flags = Trace::kMissing, .last_seen = UINT8_MAX};

  // So many traces in a row may be of other runs before a search gives up.
  static constexpr uint64_t kReach = 1024;

  // The traces below from here on are taken for no run.
  uint64_t after_taken() const { return after_taken_; }

  // Returns the packet's ticket. It passed the upper point by `sent`, and is awaited until `due` at most.
  uint64_t add(Digest digest, Nanos sent, Nanos due);

  // Call it after a run's add()s with `anew`, and without whenever more traces have come.
  void search(Stream& below, bool anew);

  // A run has taken the traces before `end`, so its packets have overtaken all that are awaited.
  void overtake(const Stream& below, uint64_t end);

  // Lets the traces go that no run from `time` on can hold, and gives up the packets that are overdue then.
  // Returns whether any trace was left over.
  bool pass(Stream& below, Nanos time);

  // The trace that was found, which may be awaited further down in turn. Its flags are kMissing if none was,
  // and it is null while one may be.
  const Trace* found(uint64_t ticket) const;

  void forget_before(Nanos time);  // No trace that is still needed has a ticket from before then.

  bool idle() const { return open_ == 0; }
  size_t bytes() const { return tickets_.size() * sizeof(Ticket); }

 private:
  struct Ticket {
    Trace trace;  // Only its digest while it is open.
    Nanos sent = 0;
    Nanos due = 0;
    bool open = true;
  };

  Ticket& at(uint64_t ticket) { return tickets_[ticket - first_]; }
  uint64_t end() const { return first_ + tickets_.size(); }
  std::optional<uint64_t> choose(const Trace& trace, uint64_t place);
  bool offer(Stream& below, uint64_t place);
  void close(uint64_t ticket, const Trace& trace);
  void overtake_before(uint64_t ticket, Nanos time);

  verify::Fifo<Ticket> tickets_;
  uint64_t first_ = 0;
  uint64_t first_open_ = 0;
  uint64_t next_ = 0;  // The first that nothing has overtaken.
  size_t open_ = 0;

  // Most packets come in order, so tickets are indexed only once one has not.
  boost::unordered_flat_map<Digest, uint64_t> index_;
  uint64_t indexed_ = 0;

  uint64_t after_taken_ = 0;
  uint64_t searched_ = 0;
  uint64_t misses_ = 0;
};

}  // namespace cw::recover
