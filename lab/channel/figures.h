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
  Count timely;                 // Clean or touched, and decided within 2 s.
  uint64_t false_clean = 0;     // Touched blocks whose MAC was confirmed.
  uint64_t false_tampered = 0;  // Untouched blocks whose packets at the exit do not add up to the tagger's.

  Nanos duration = 0;  // Of one chain's counted blocks. It is not added up.
  uint64_t sent = 0;
  uint64_t held = 0;
  uint64_t spells = 0;
  uint64_t rounds = 0;
  uint64_t manifest_bytes = 0;
  uint64_t reports = 0;
  uint64_t urgent_reports = 0;
  uint64_t chain_ms = 0;  // For which traffic was sent.
  Nanos longest_delay = 0;
  Histogram added_delay;

  // From a block's last packet to the poll at which it was decided.
  Histogram verdict_delay;
  Histogram call_verdict_delay;  // Of the flows of 50 packets a second or more.

  void operator+=(const Figures& other);

  // The share of packets whose block is clean, or touched and so proven by evidence.
  double coverage() const {
    return share(clean.packets + touched.packets, untouched.packets + touched.packets);
  }
  double timely_coverage() const { return share(timely.packets, untouched.packets + touched.packets); }
  double rate() const { return share(untouched.packets + touched.packets, duration) * kSecond; }
  double clean_share() const { return share(clean.blocks, untouched.blocks); }

  static double share(double part, double whole) { return whole == 0 ? 0 : part / whole; }
};

}  // namespace cw::lab::channel
