#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/sessions.h"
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

  // The chains of that owner's roster that have a later epoch. One that has nothing to write would never hear
  // of it otherwise. It looks once a second.
  std::vector<ChainId> displaced(uint64_t owner, const std::function<uint64_t(ChainId)>& epoch_of, Nanos now);

  // kLongAgo unless the chain's present owner has vouched for it in its present epoch, in a report that
  // counts from `since` or later.
  Nanos complete_at(ChainId chain, uint64_t owner, uint64_t epoch, Nanos since = kLongAgo) const;

  // For a gateway's LeaderWatch: the `since` of its query, and the reading for the answer.
  Nanos watched_since(const pb::ClockWatch& watch) const;
  pb::ClockWatch read_clock(const pb::ClockWatch& watch, Nanos now);

  void forget_silent_owners(Nanos now) { owners_.forget_unused(now); }

 private:
  static constexpr size_t kMostOwners = 100'000;
  static constexpr Nanos kForgetAfter = 600 * kSecond;

  struct Owner {
    uint64_t serial = 0;
    uint64_t roster_version = 0;
    boost::unordered_flat_map<ChainId, uint64_t> epochs;
    Nanos epochs_checked_at = kLongAgo;
    Nanos heard_at = kLongAgo;  // The time of our reply from which its last report counted.
    Nanos complete_at = kLongAgo;
    boost::unordered_flat_map<ChainId, Nanos> late;
  };

  uint64_t clock_;
  Nanos latest_watch_ = kLongAgo;  // When a gateway last began to watch.
  Sessions<Owner> owners_{kMostOwners, kForgetAfter};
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
  bool is_of_present_roster(const pb::FreshnessReply& reply) const {
    return reply.roster_version() == roster_version_;
  }

  // The group had applied this many commands when it acknowledged a write.
  void acknowledged(uint64_t commands) { commands_ = std::max(commands_, commands); }

  pb::FreshnessReport report(Nanos now);

  // How far the last report left the oldest chain complete, if that was more than halfway to being behind.
  // Otherwise kForever.
  Nanos oldest_late() const;

  // Whether a report now would show this chain, or any, as current and newer than the last did, which left it
  // at least this old by now. So a chain that stands still, or stays behind, prompts none.
  bool could_renew(ChainId chain, Nanos age, Nanos now) const;
  bool could_renew_any(Nanos age, Nanos now) const;

  // Whether a report now would keep a chain current that, without it, readers could soon see as behind. A
  // slow leader makes that sooner, and makes it hopeless for the oldest chains.
  bool must_hurry(Nanos now) const;
  Nanos last_safe_age() const;

  // What the leader asks for between two reports.
  Nanos least_gap() const { return leader_.least_gap_ms() * kMillisecond; }

  // Takes the reply to the last report. Returns whether another is due at once, as when the leader is new.
  bool take(const pb::FreshnessReply& reply, Nanos now);

 private:
  struct Held {
    uint64_t epoch = 0;
    std::function<Nanos()> complete_at;
    Nanos known = kLongAgo;  // What it last gave.
  };

  Nanos leader_time(Nanos now) const;
  void fill(pb::FreshnessReport::Roster& roster) const;

  uint64_t owner_;
  boost::unordered_flat_map<ChainId, Held> held_;
  std::vector<ChainId> late_;
  uint64_t serial_ = 0;
  uint64_t commands_ = 0;
  uint64_t roster_version_ = 1;
  pb::FreshnessReply leader_;  // Its last reply,
  Nanos replied_at_ = 0;       // when that arrived,
  Nanos asked_at_ = 0;         // and when its report was made.
  Nanos reported_at_ = 0;
  Nanos wait_ = 0;         // The longest that reports have lately taken.
  Nanos woke_ = kLongAgo;  // Our clock last stood still before this. Earlier times are older than they look.
};

}  // namespace cw::ledger
