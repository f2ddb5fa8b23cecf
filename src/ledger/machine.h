#pragma once

#include <set>

#include "ledger/clock_watch.h"
#include "ledger/connection_cache.h"
#include "ledger/expiry.h"
#include "ledger/freshness.h"
#include "ledger/period.h"
#include "ledger/poll.h"
#include "raft/state_machine.h"

namespace cw::ledger {

// The state machine of a verdict group: a numbered list of verdicts for each chain. A list grows only at its
// end, and only by the chain's newest owner. Any command may be repeated or arrive late without harm.
//
// A command or a store of an unknown format ends the process, since going on would make this replica differ.
// Any other command is applied in time and memory that its size bounds, whether or not it passes WriteCheck.
class Machine final : public raft::StateMachine {
 public:
  explicit Machine(const raft::View& state, const Layout& layout = {});

  Result<std::string> apply(std::string_view command, raft::Batch& changes) override;
  bool read_on_followers() const override { return false; }
  void reload() override;
  void set_leading(bool leading) override;

  const raft::View& state() const { return state_; }
  const pb::LedgerMeta& meta() const { return meta_; }

  // A chain that was never claimed has an empty list.
  const ChainList& chain(ChainId id) const;
  const Chains& chains() const { return chains_; }

  // What follows is not replicated, and is forgotten whenever leadership changes.
  struct Leadership {
    std::optional<Freshness> freshness;
    std::optional<Nanos> ticked_at;
    std::optional<Nanos> wall_offset;  // Fixed at first use, so that its own clock's steps are no tagger's.
    std::set<ChainId> own_skews;       // The others' saved skews are from an earlier leader's clock.
    bool ticking = false;
  };
  Leadership& leadership() { return leadership_; }

  Age age(const ChainList& chain, Nanos now) const;
  Age age(ChainId id, Nanos now) const { return age(chain(id), now); }
  // The least that it may show, or 0 if unknown. `wall` is what the asker's shows.
  Nanos taggers_clock(const ChainList& chain, Nanos now, Nanos wall) const;
  // For a period that begins and ends now.
  Skew present_skew(const ChainList& chain, Nanos now, Nanos wall) const;
  template <typename Filter>
  Skew skew_for(const Filter& filter, const ChainList& chain, Nanos now, Nanos wall) const {
    return skew_for(filter.durations(), filter.since(), filter.until(), chain, now, wall);
  }
  // Whether a step of a moment ago would have been heard of.
  bool sees_clock(const ChainList& chain, Nanos now) const;
  // Says that the head needs no news of that clock, so that its skew is good for this leader's too.
  void adopt_skew(const ChainList& chain, Nanos now);
  // What the chain's head has yet to be told of that clock.
  std::optional<pb::TaggersClock> unsaved_clock(const ChainList& chain, Nanos now) const;
  ConnectionCache& connections() const { return connections_; }
  PollSessions& polls() const { return polls_; }

 private:
  using Write = pb::LedgerCommand::Write;

  Status claim(const pb::LedgerCommand& command, const Write& write, Transaction& transaction);
  Status append(const Write& write, Transaction& transaction);
  bool tick(const pb::LedgerCommand::Tick& tick, Transaction& transaction);  // Whether more is due to expire.
  Skew skew_for(const pb::Durations& durations, Nanos since, Nanos until, const ChainList& chain, Nanos now,
                Nanos wall) const;
  bool can_compare(const ChainList& chain, Nanos now) const;
  Nanos reported_clock(const ChainList& chain, Nanos now) const;

  const raft::View& state_;
  const Layout layout_;
  const ChainList unclaimed_;
  pb::LedgerMeta meta_;
  Chains chains_;
  Leadership leadership_;
  mutable ConnectionCache connections_;
  mutable PollSessions polls_;
};

}  // namespace cw::ledger
