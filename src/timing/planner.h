#pragma once

#include "timing/modulator.h"

namespace cw::timing {

// A lane's traffic, in packets a second.
struct Rate {
  double packets = 0;
  double spaced = 0;   // Counting one in each millisecond, since a burst has room for about one phase.
  double crowded = 0;  // The milliseconds that had more than one.
  bool steady = true;  // It had no pause, so it can be expected to go on.
};

// Chooses how to carry each MAC on one path.
//
// A slow lane gets phases and the longest hold, which needs the fewest carriers. A fast one gets a hold of
// under 1 ms if it can still carry the MAC in time. A lane with several packets in each hold gets marks. On a
// rough path it never gives up: a lane then sends all the carriers that it can afford.
class Planner {
 public:
  // No hold is longer than `max_delay - tick`, where `tick` is how late the tagger may release a packet.
  // Short holds fail on a path that is noisier than planned, so they are not chosen while the noise is a
  // guess.
  Planner(Nanos max_delay, Nanos tick, uint32_t path_noise_us, int bits, bool noise_is_guess = false);

  Plan plan(const Rate& rate) const;

  // Its packets should be held for under 1 ms.
  static bool is_fast(const Rate& rate);

  // The share of the time for which a lane's carriers hold the chain, while they are being sent.
  static double share_held(const Plan& plan, const Rate& rate);

  // How long a lane at this rate takes to send the plan's carriers; kCarryLimit at most.
  static Nanos time_to_carry(const Plan& plan, const Rate& rate);

  // The fewest spaced packets in which a MAC can be carried; 0 if no number can be counted on.
  uint32_t fewest_carriers() const { return full_.carriers; }

  // A modulator for one of this planner's plans, and a MAC that covers packets up to `last`.
  Modulator modulator(const Plan& plan, const Mac& mac, Nanos last) const;

 private:
  struct Choice {
    uint32_t period_us = 0;
    uint32_t carriers = 0;
  };

  Choice choose(Nanos hold) const;
  Plan plan_of(const Choice& choice) const;
  bool is_in_time(const Choice& choice, const Rate& rate, double seconds) const;
  Nanos mark_hold(double packets) const;
  Plan marked_plan(const Rate& rate, Nanos hold) const;
  Plan phased_plan(const Rate& rate, const Choice& choice) const;
  Plan rough_plan(const Rate& rate) const;

  Nanos max_hold_;
  Nanos gentle_hold_;
  uint32_t noise_us_;
  int bits_;
  bool noise_is_guess_;
  Choice full_;
  Choice gentle_;
};

}  // namespace cw::timing
