#pragma once

#include "lab/cluster_sim/report.h"

namespace cw::cluster_sim {

struct Options {
  bool list_verdicts = false;
  bool lying_disks = false;  // A planted fault: syncs save nothing.
};

// Runs a whole cluster under traffic, tampering and faults, and checks the promises. A seed always gives the
// same report. Seeds may run on several threads at once.
Report simulate(uint64_t seed, const Options& options = {});

}  // namespace cw::cluster_sim
