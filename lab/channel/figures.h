#pragma once

#include "lab/check/histogram.h"

namespace cw::lab::channel {

// What simulations of the channel found. A block is untouched if no link lost or altered a packet of it.
struct Figures {
  struct Count {
    uint64_t blocks = 0;
    uint64_t packets = 0;
  };

  Count untouched;
  Count clean;  // Untouched, and its MAC was confirmed in time.
  Count own;    // Untouched, and of a connection's own flow.
  Count touched;
  uint64_t false_clean = 0;     // Touched blocks whose MAC was confirmed.
  uint64_t false_tampered = 0;  // Untouched blocks whose packets at the exit do not add up to the tagger's.

  Nanos duration = 0;  // Of one chain's counted blocks. It is not added up.
  uint64_t sent = 0;
  uint64_t held = 0;
  uint64_t rounds = 0;
  uint64_t own_lanes = 0;
  uint64_t recalled_lanes = 0;
  uint64_t manifest_bytes = 0;
  uint64_t macs_matched = 0;
  uint64_t carriers_to_match = 0;
  Nanos longest_delay = 0;
  Histogram added_delay;
  Histogram confirmed_after_last;  // From a clean block's last packet to the carrier that confirmed it.
  Histogram confirmed_after_first;

  void operator+=(const Figures& other);

  // The share of packets whose block is clean, or touched and so proven by evidence.
  double coverage() const {
    return share(clean.packets + touched.packets, untouched.packets + touched.packets);
  }
  double rate() const { return share(untouched.packets + touched.packets, duration) * kSecond; }
  double clean_share() const { return share(clean.blocks, untouched.blocks); }

  static double share(double part, double whole) { return whole == 0 ? 0 : part / whole; }
};

}  // namespace cw::lab::channel
