#pragma once

#include "chain.pb.h"
#include "lab/channel/figures.h"
#include "lab/channel/traffic.h"
#include "lab/path/path.h"

namespace cw::lab::channel {

// The defaults are the product's, on the reference path.
struct Scenario {
  pb::FlowPolicy flows = pb::FLOWS_AUTO;
  Nanos max_delay = 3 * kMillisecond;
  Nanos tick = 100 * kMicrosecond;

  PathConditions path;
  double drift_ppm = 100;  // The exit's clock runs this much faster or slower.
  double altered = 0;      // The share of packets that a link alters.

  bool evidence = true;                      // Without it the verifier knows only what reached the exit.
  std::optional<uint32_t> planned_noise_us;  // If set, the verifier reports nothing, as with `tag`.
  bool strip_timing = false;  // Packets enter the path in the tagger's order, at the times of its input.
  bool wrong_key = false;     // The verifier has another key than the tagger.
};

// Runs one chain from a cold start, through the real tagger, a simulated path and the real reader. Blocks
// count if they end within `duration`; the traffic goes on for 2 s more. `rate` sizes the path's queues.
Figures simulate(const Scenario& scenario, const Traffic& traffic, double rate, Nanos duration,
                 uint64_t seed);

// The time on a clock that runs `drift_ppm` fast or slow, and is far off, both as the seed chooses.
Nanos on_other_clock(Nanos time, double drift_ppm, uint64_t seed);

}  // namespace cw::lab::channel
