#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <string>

#include "base/alarm.h"
#include "base/fair_queue.h"

namespace cw::verify {

// Shares a verifier's thread between tenants. Cheap work is done at once. The rest waits in a queue that
// gives each tenant equal time, and is done a piece at a time, so heartbeats, pulls and writes go on in
// between. A chain that has waited long stops reading, and its taps' logs hold the backlog.
//
// A Chain has work(), tenant(), set_reading(bool) and on_queued(). This must last as long as its runtime.
template <typename Chain>
class WorkTurns {
 public:
  explicit WorkTurns(Runtime& runtime)
      : runtime_(runtime),
        turn_alarm_(runtime, [this] { take_turn(); }),
        hold_alarm_(runtime, [this] { hold_overdue(); }) {}

  // Call it before the offers of each callback.
  void begin() { turn_ends_ = (clock_ = runtime_.now()) + kTurn; }

  // Has the chain's work() run, now or later.
  void offer(Chain& chain) {
    if (waiting_.contains(&chain)) return;
    if (clock_ < turn_ends_ && !dear_.contains(&chain)) {
      work(chain);
    } else {
      enqueue(chain);
    }
  }

  // Call it before the chain is destroyed.
  void forget(Chain& chain) {
    waiting_.erase(&chain);
    dear_.erase(&chain);
  }

 private:
  static constexpr Nanos kTurn = 10 * kMillisecond;
  static constexpr Nanos kDear = 2 * kMillisecond;
  static constexpr Nanos kLongestWait = 250 * kMillisecond;

  // A verdict takes several trips through the thread. A rest after long work lets it make them in one go.
  static constexpr Nanos kLongWork = 50 * kMillisecond;
  static constexpr Nanos kLongestRest = 60 * kMillisecond;

  struct Waiting {
    Nanos since = 0;
    bool reading = true;
  };

  void enqueue(Chain& chain) {
    chain.on_queued();
    if (queue_.empty()) queued_since_ = clock_;
    waiting_.emplace(&chain, Waiting{clock_});
    queue_.push(chain.tenant(), &chain);
    turn_alarm_.ring_by(rest_until_);
    hold_alarm_.ring_within(kLongestWait);
  }

  Nanos work(Chain& chain) {
    chain.work();
    const Nanos began = std::exchange(clock_, runtime_.now());
    const Nanos took = clock_ - began;
    if (took >= kDear) {
      dear_.insert(&chain);
    } else {
      dear_.erase(&chain);
    }
    if (took >= kLongWork) rest_until_ = clock_ + std::min(took / 4, kLongestRest);
    return took;
  }

  void take_turn() {
    static const int x = getenv("XT") ? atoi(getenv("XT")) : 0;
    begin();
    if (x & 2) turn_ends_ = std::max(turn_ends_, clock_ + std::min(clock_ - std::max(queued_since_, rest_until_), 5 * kTurn));
    for (; !queue_.empty() && clock_ < turn_ends_ && clock_ >= rest_until_;) {
      const auto [tenant, chain] = queue_.pop();
      const auto entry = waiting_.find(chain);
      if (entry == waiting_.end()) continue;
      if (!entry->second.reading) chain->set_reading(true);
      waiting_.erase(entry);
      if (x & 1) chain->on_queued();
      queue_.charge(tenant, work(*chain));
    }
    queued_since_ = clock_;
    if (!queue_.empty()) turn_alarm_.ring_by(rest_until_);
  }

  void hold_overdue() {
    const Nanos now = runtime_.now();
    for (auto& [chain, waiting] : waiting_) {
      if (now - waiting.since >= kLongestWait && std::exchange(waiting.reading, false))
        chain->set_reading(false);
    }
    if (!waiting_.empty()) hold_alarm_.ring_within(kLongestWait / 2);
  }

  Runtime& runtime_;
  FairQueue<std::string, Chain*> queue_;  // Those that are not in `waiting_` are passed over.
  boost::unordered_flat_map<Chain*, Waiting> waiting_;
  boost::unordered_flat_set<Chain*> dear_;  // By their last work.
  Nanos clock_ = 0;                         // As last read.
  Nanos turn_ends_ = 0;
  Nanos queued_since_ = 0;  // Since when the queue has waited for a turn.
  Nanos rest_until_ = kLongAgo;
  Alarm turn_alarm_;
  Alarm hold_alarm_;
};

}  // namespace cw::verify
