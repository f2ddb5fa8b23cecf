#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <set>
#include <vector>

#include "base/alarm.h"
#include "base/verdict.h"
#include "verify/beat_watch.h"

namespace cw::verify {

// Decides when a verifier polls its taps, and for which chains. Each poll wakes every tap, and costs a
// receipt for each active chain that it covers. So all chains are swept only a few times a second, and the
// rounds in between are for those that have a verdict due.
//
// While its chains keep one beat, the verifier is calm. It then sweeps half as often, and its
// rounds begin on multiples of the wall clock, so that a witness answers many verifiers in one wake-up. Which
// of those are sweeps is left to chance, so that the ledgers get their writes evenly. Once it can foretell
// the beats, it is in step, and sweeps once in each.
class PollSchedule {
 public:
  static constexpr Nanos kSweepEvery =
      240 * kMillisecond;                                // At the longest. A tap's runs last a little more.
  static constexpr Nanos kLeastGap = 80 * kMillisecond;  // Between two rounds.
  static constexpr Nanos kSlack = 15 * kMillisecond;     // A due chain waits this long for company.
  static constexpr Nanos kCalmSweepEvery = 2 * kSweepEvery;
  static constexpr Nanos kCalmGap = tap::kPollGrid;

  // Gets the chains to poll, or none for a sweep.
  using Round = std::function<void(const std::vector<ChainId>& only)>;

  // It must last as long as its runtime. It asks `keeps_beat` before each round.
  PollSchedule(Runtime& runtime, Round round, std::function<bool()> keeps_beat = [] { return false; });

  // The chain wants the first round after this time, and no later one until it asks again. kForever says that
  // it is idle.
  void set_due(ChainId chain, Nanos time);

  // Some chain needs its sweeps, so the verifier is not calm for the next seconds.
  void stay_alert();
  bool is_calm() const { return is_calm_; }

  // A verdict is nearly late, so the next round does not wait for a calm one's time.
  void hurry();

  // A carrier has ended a round with guests at this time.
  void note_beat(Nanos time) { beats_.note(time); }
  bool is_in_step() const { return is_calm_ && beats_.sweep_due(swept_at_); }

 private:
  Nanos calm_sweep_due() const;
  Nanos next_calm_round() const;
  bool is_sweep(size_t due) const;
  void arm();
  void run_round();

  Runtime& runtime_;
  Round round_;
  std::function<bool()> keeps_beat_;
  boost::unordered_flat_map<ChainId, Nanos> active_;  // With the time that each last gave.
  std::set<std::pair<Nanos, ChainId>> due_;
  Nanos round_at_ = kLongAgo;
  Nanos swept_at_ = kLongAgo;
  Nanos alert_until_ = kLongAgo;
  BeatWatch beats_;
  bool is_calm_ = false;
  Alarm alarm_;
};

}  // namespace cw::verify
