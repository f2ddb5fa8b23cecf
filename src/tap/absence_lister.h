#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/digester.h"
#include "permit/marks.h"
#include "tap/log.h"

namespace cw::tap {

// Holds the packets that enter a function which may drop back from the kIn log for a moment, and lists those
// that have not left by then as absent. A verifier can so rebuild that log from the kOut log.
//
// The list is only a hint: a wrong one costs a question, and changes no verdict. So any of several copies may
// be the one that is listed.
class AbsenceLister {
 public:
  static constexpr Nanos kLongestWait = 100 * kMillisecond;
  static constexpr Nanos kOvertakenWait = 20 * kMillisecond;  // After a later packet has left.
  static constexpr size_t kMaxWaiting = 1 << 18;              // Past this, the oldest is absent at once.

  // `log` must outlive it. `on_absent` is optional, and hears of each packet that is listed.
  using OnAbsent = std::function<void(const packet::Digested& packet, Nanos entered)>;
  AbsenceLister(Log& log, OnAbsent on_absent);

  // `family` is as in an Edit.
  void enter(const packet::Digested& packet, Digest family, Nanos time);

  // Returns false if no such packet is waiting.
  bool leave(Digest entered, Nanos time);

  // Whether leave() may have failed to find a copy of that packet, since another was waiting too.
  bool may_overlook(Digest packet) const { return copied_.has(packet); }

  // Calls `visit(digest, entered)` for each packet that has yet to be logged, oldest first.
  void for_each_waiting(const auto& visit) const {
    for (const Waiting& each : waiting_) visit(each.packet.digest, each.time);
  }

  // Logs the packets that have left, or have waited long enough by this time.
  void log_due(Nanos time);

  void prefetch_state() const { prefetch<2 * kCacheLine>(this); }
  void prefetch_end(Side side) const;

 private:
  struct Waiting {
    packet::Digested packet;
    Digest family = 0;
    Nanos time = 0;
    Nanos due = 0;  // kLongAgo once it has left.
  };

  Waiting& waiting(uint64_t number) { return waiting_[number - first_]; }
  uint64_t end() const { return first_ + waiting_.size(); }

  std::optional<uint64_t> find(Digest digest);
  void log_oldest();
  Nanos settle(Nanos through);

  boost::circular_buffer<Waiting> waiting_;  // Numbered as they enter. It shrinks at pulls.
  uint64_t first_ = 0;
  uint64_t expected_ = 0;  // The first that nothing has overtaken; the likely next to leave.
  Log& log_;

  // Packets that leave in order are matched without this. It has those below `indexed_` that have not left.
  boost::unordered_flat_map<Digest, uint64_t> index_;
  uint64_t indexed_ = 0;
  packet::Marks copied_{8 * kLongestWait};  // Those that it has no room for, since it has their copies.

  OnAbsent on_absent_;
};

}  // namespace cw::tap
