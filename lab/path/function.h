#pragma once

#include <string>

#include "base/time.h"
#include "lab/traffic/random.h"

namespace cw::lab {

// What a function on the rig's path rewrites.
enum class Translation : uint8_t {
  kNone,
  kAddress,     // The source address, with the permission `nat`.
  kEverything,  // The source port and the IP id too, with `normalize` as well.
  kForbidden,   // The source address, without permission.
};

struct FunctionSettings {
  std::string name;
  double load = 0.8;                  // Below 1. Other tenants' work makes up what our packets do not.
  Nanos service = 10 * kMicrosecond;  // The mean; less where our own rate needs it.
  double own_load = 0.25;  // The most of `load` that our packets make. Service speeds up to keep it so.
  double drop_share = 0;   // The packets that its policy blocks.
  bool resets = false;     // It answers each blocked packet with a reset, as an IPS does.
  Translation translation = Translation::kNone;
};

// A firewall, IDS or DPI: one first-come, first-served queue with exponential service times, which our
// packets share with other tenants' Poisson arrivals.
class Function {
 public:
  // `own_rate` is the packets a second that serve() will be given.
  Function(const FunctionSettings& settings, double own_rate, uint64_t seed);

  // When a packet that arrives at `now` leaves. Call it in the order that packets arrive.
  Nanos serve(Nanos now);

 private:
  void catch_up(Nanos now);

  Random random_;
  double load_;
  double service_;
  double other_gap_;  // The mean time between other tenants' packets.
  double memory_;     // After this long, the queue has forgotten its state.
  Nanos last_arrival_ = kLongAgo / 4;
  double work_ = 0;  // What was queued then.
};

// Whether a function's policy blocks a packet, named by any number. It needs no state, so any machine can
// tell.
bool policy_blocks(const FunctionSettings& settings, size_t place, uint64_t packet);

}  // namespace cw::lab
