#pragma once

#include <functional>

#include "tap/tagger.h"

namespace cw::tap {

// Drives a Tagger on recorded or simulated time, and keeps each held packet's `Payload`.
template <typename Payload>
class TaggerReplay {
 public:
  // Hears of each packet as it leaves, just before the tagger logs it.
  using Leave = std::function<void(Payload& payload, const packet::Digested& packet, Nanos time)>;

  // With a `tick`, held packets leave only at its multiples, as from a server that sleeps in between.
  TaggerReplay(Tagger& tagger, Leave leave, Nanos tick = 1)
      : tagger_(tagger), leave_(std::move(leave)), tick_(tick) {}

  // Times must not fall.
  void arrive(TaggedChain& chain, const packet::Digested& packet, Payload payload, Nanos now) {
    run_until(now);
    if (free_.empty()) {
      free_.push_back(waiting_.size());
      waiting_.emplace_back();
    }
    if (tagger_.admit(chain, free_.back(), now, now).held) {
      waiting_[free_.back()] = {&chain, packet, now, std::move(payload)};
      free_.pop_back();
      return;
    }
    leave_(payload, packet, now);
    tagger_.depart(chain, packet, now, now);
    tagger_.tick(now);
  }

  // Does all that falls due up to `end`.
  void run_until(Nanos end) {
    while (next_step() <= end) step();
  }

  // Lets every held packet leave in its time. Returns when the last one did, or kLongAgo.
  Nanos drain() {
    Nanos last = kLongAgo;
    while (tagger_.held() > 0) last = step();
    return last;
  }

 private:
  struct Waiting {
    TaggedChain* chain = nullptr;
    packet::Digested packet;
    Nanos came = 0;
    Payload payload{};
  };

  Nanos next_step() const {
    const Nanos deadline = tagger_.next_deadline();
    return deadline == kForever ? kForever : (deadline + tick_ - 1) / tick_ * tick_;
  }

  Nanos step() {
    const Nanos now = next_step();
    due_.clear();
    tagger_.release(now, due_);
    for (const Ticket ticket : due_) {
      Waiting& held = waiting_[ticket];
      leave_(held.payload, held.packet, now);
      tagger_.depart(*held.chain, held.packet, held.came, now);
      free_.push_back(ticket);
    }
    tagger_.tick(now);
    return now;
  }

  Tagger& tagger_;
  Leave leave_;
  Nanos tick_;
  std::vector<Waiting> waiting_;  // By ticket.
  std::vector<Ticket> free_;
  std::vector<Ticket> due_;
};

}  // namespace cw::tap
