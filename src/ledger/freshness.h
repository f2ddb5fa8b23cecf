#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "ledger/protocol.h"

// How far each chain's verdicts are complete. Verifiers say so to their groups' leaders, as moments on the
// leader's own monotonic clock, so a report that was held up cannot look fresh. Nothing is logged.
namespace cw::ledger {

// A leader's record of what verifiers have said during its time in office.
class Freshness {
 public:
  // `clock` is random, and not 0.
  explicit Freshness(uint64_t clock) : clock_(clock) {}

  // `commands` is how many this replica has applied.
  pb::FreshnessReply take(const pb::FreshnessReport& report, uint64_t commands, Nanos now);

  // kLongAgo unless the chain's present owner has vouched for it in its present epoch.
  Nanos complete_at(ChainId chain, uint64_t owner, uint64_t epoch) const;

  void forget_silent_owners(Nanos now);

 private:
  struct Owner {
    uint64_t serial = 0;
    Nanos heard_at = 0;
    uint64_t roster_version = 0;
    boost::unordered_flat_map<ChainId, uint64_t> epochs;
    Nanos complete_at = kLongAgo;
    boost::unordered_flat_map<ChainId, Nanos> late;
  };

  uint64_t clock_;
  std::map<uint64_t, Owner> owners_;
};

// A verifier's side, for one group.
class Reporter {
 public:
  // Chains that were complete more recently than this share one age, and cost nothing in a report.
  static constexpr Nanos kOnTime = 600 * kMillisecond;

  explicit Reporter(uint64_t owner) : owner_(owner) {}

  void hold(ChainId chain, uint64_t epoch, std::function<Nanos()> complete_at);
  void release(ChainId chain);
  bool empty() const { return held_.empty(); }

  // The group had applied this many commands when it acknowledged a write.
  void acknowledged(uint64_t commands) { commands_ = std::max(commands_, commands); }

  // Whether the last report left the chain more than halfway to being behind.
  bool was_late(ChainId chain) const;

  pb::FreshnessReport report(Nanos now);

  // The earliest moment that the last report gave for any chain.
  Nanos least_complete() const { return least_complete_; }

  // Returns whether the leader is new, and so could make no use of the report.
  bool take(const pb::FreshnessReply& reply, Nanos now);

 private:
  struct Held {
    uint64_t epoch = 0;
    std::function<Nanos()> complete_at;
    Nanos known = kLongAgo;  // What it last gave.
    bool late = false;
  };

  Nanos leader_time(Nanos now) const;

  uint64_t owner_;
  boost::unordered_flat_map<ChainId, Held> held_;
  Nanos least_complete_ = kLongAgo;
  uint64_t serial_ = 0;
  uint64_t commands_ = 0;
  uint64_t roster_version_ = 1;
  pb::FreshnessReply leader_;  // Its last reply,
  Nanos replied_at_ = 0;       // and when that arrived.
};

}  // namespace cw::ledger
