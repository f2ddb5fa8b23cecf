#pragma once

#include "timing/modulator.h"

namespace cw::timing {

// A lane's traffic, in packets a second.
struct Rate {
  double packets = 0;
  double spaced =
      0;  // Counting a connection once in each millisecond, since a burst gives about one carrier.
  double crowded = 0;  // The part of `spaced` in which the connection had more than one packet.
  bool steady = true;  // It had no pause, so it can be expected to go on.
};

// Chooses how to carry each MAC on one path.
//
// A slow lane gets the longest hold, which needs the fewest carriers. A fast one gets a hold of under 1 ms if
// it can still carry the MAC in time, and is thinned so that the carriers span a few tenths of a second.
// On a rough path it never gives up: a lane then sends all the carriers that it can afford.
class Planner {
 public:
  // No hold is longer than `max_delay - tick`, where `tick` is how late the tagger may release a packet.
  Planner(Nanos max_delay, Nanos tick, uint32_t path_noise_us, int bits);

  Plan plan(const Rate& rate) const;

  // Its connections are so fast that each carrier holds up a long train of packets.
  static bool is_dense(const Rate& rate);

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
  Choice choose_for(const Rate& rate) const;
  bool calls_for_rough_plan(const Rate& rate) const;
  Plan rough_plan(const Rate& rate) const;

  Nanos max_hold_;
  uint32_t noise_us_;
  int bits_;
  Choice full_;
  Choice gentle_;
};

}  // namespace cw::timing
