#pragma once

#include "base/edition.h"
#include "ledger/calendar.h"
#include "ledger/clock_gaps.h"
#include "ledger/connection_cache.h"
#include "ledger/expiry.h"
#include "ledger/freshness.h"
#include "ledger/poll.h"
#include "ledger/stalls.h"
#include "ledger/withdrawals.h"
#include "raft/state_machine.h"

namespace cw::ledger {

// The state machine of a verdict group: a numbered list of verdicts for each chain. A list grows only at its
// end, and only by the chain's newest owner. Any command may be repeated or arrive late without harm.
//
// A command or a store of an unknown format ends the process, since going on would make this replica differ.
// Any other command is applied in time and memory that its size bounds, whether or not it passes WriteCheck.
class Machine final : public raft::StateMachine {
 public:
  // Without a `steady_clock`, it measures no outage that it sees as a follower. `editions` must outlive it.
  explicit Machine(const raft::View& state, const Layout& layout = {},
                   std::function<Nanos()> steady_clock = {}, const Editions& editions = program_editions());

  Result<std::string> apply(std::string_view command, raft::Batch& changes) override;
  Status failure() const override;
  bool defers_writes() const override { return true; }
  // Those are the header, and the heads that appends have changed.
  size_t rows_left_out() const override { return appended_to_.size(); }
  void add_rows_left_out(raft::Batch& changes) override;
  bool read_on_followers() const override { return false; }
  void reload() override;
  void set_leading(bool leading) override;

  const raft::View& state() const { return state_; }
  const pb::LedgerMeta& meta() const { return meta_; }
  const Withdrawals& withdrawals() const { return withdrawals_; }

  // A chain that was never claimed has an empty list.
  const ChainList& chain(ChainId id) const;
  const Chains& chains() const { return chains_; }

  // What follows is not replicated, and is forgotten whenever leadership changes.
  struct Leadership {
    bool begun = false;  // It leads, and has applied all earlier leaders' stamps.
    std::optional<Freshness> freshness;
    std::optional<pb::SteadyClock> steady;
    Nanos offset = 0;  // From the ledger's clock to the leader's wall clock.
    StallWatch stalls;
    bool ticking = false;
    bool tick_again = false;  // There are orders that the tick under way lacks.
  };
  Leadership& leadership() { return leadership_; }

  // By reports that count from `since` or later.
  Age age(const ChainList& chain, Nanos now, Nanos since = kLongAgo) const;
  Age age(ChainId id, Nanos now, Nanos since = kLongAgo) const { return age(chain(id), now, since); }

  // The `since` for a query: src/ledger/leader_watch.h.
  Nanos watched_since(const auto& query) const {
    return query.has_watch() && leadership_.freshness ? leadership_.freshness->watched_since(query.watch())
                                                      : kLongAgo;
  }

  // A leader runs the ledger's clock on from the last stamp, by its own steady clock. So no time is counted
  // twice, and none between leaders on different machines. `boot` names that clock, or is 0. It calls
  // keep_time() before any of the next four.
  void keep_time(Nanos now, Nanos wall, uint64_t boot = 0);
  Nanos clock_at(Nanos now) const;
  Nanos wall_at(Nanos now) const;     // 0 if it is unknown.
  Calendar present_calendar() const;  // With what the next stamp will add.
  pb::LedgerCommand::Stamp stamp(const pb::LedgerCommand& command, Nanos now) const;

  LeadersClock& leaders_clock() { return leaders_clock_; }  // For when this replica takes over.
  ConnectionCache& connections() const { return connections_; }
  PollSessions& polls() const { return polls_; }

 private:
  using Write = pb::LedgerCommand::Write;

  Status claim(const pb::LedgerCommand& command, const Write& write, Transaction& transaction);
  Status append(const Write& write, Age age, Transaction& transaction);
  bool tick(const pb::LedgerCommand::Tick& tick, Transaction& transaction);  // Whether more is due to expire.
  bool is_new(const pb::SteadyClock& steady) const;
  void take_stamp(const pb::LedgerCommand::Stamp& stamp, raft::Batch& changes);

  const raft::View& state_;
  const Layout layout_;
  const ChainList unclaimed_;
  const std::function<Nanos()> steady_clock_;
  const Editions& editions_;
  std::optional<Nanos> seen_origin_;  // The last leader's origin on our steady clock, by its promptest stamp.
  LeadersClock leaders_clock_;
  pb::LedgerMeta meta_;
  Calendar calendar_;
  Withdrawals withdrawals_;
  Chains chains_;
  std::vector<ChainId> appended_to_;  // All that have unsaved appends, and perhaps others.
  Leadership leadership_;
  mutable ConnectionCache connections_;
  mutable PollSessions polls_;
};

}  // namespace cw::ledger
