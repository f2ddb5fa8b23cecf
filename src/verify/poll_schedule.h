#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <set>
#include <vector>

#include "base/alarm.h"
#include "base/verdict.h"

namespace cw::verify {

// Decides when a verifier polls its taps, and for which chains. Each poll wakes every tap, and costs a
// receipt for each active chain that it covers. So all chains are swept only a few times a second, and the
// rounds in between are for those that have a verdict due.
class PollSchedule {
 public:
  static constexpr Nanos kSweepEvery =
      240 * kMillisecond;                                // At the longest. A tap's runs last a little more.
  static constexpr Nanos kLeastGap = 80 * kMillisecond;  // Between two rounds.
  static constexpr Nanos kSlack = 15 * kMillisecond;     // A due chain waits this long for company.

  // Gets the chains to poll, or none for a sweep.
  using Round = std::function<void(const std::vector<ChainId>& only)>;

  // It must last as long as its runtime.
  PollSchedule(Runtime& runtime, Round round);

  // The chain wants the first round after this time, and no later one until it asks again. kForever says that
  // it is idle.
  void set_due(ChainId chain, Nanos time);

 private:
  void arm();
  void run_round();

  Runtime& runtime_;
  Round round_;
  boost::unordered_flat_map<ChainId, Nanos> active_;  // With the time that each last gave.
  std::set<std::pair<Nanos, ChainId>> due_;
  Nanos round_at_ = kLongAgo;
  Nanos swept_at_ = kLongAgo;
  Alarm alarm_;
};

}  // namespace cw::verify
