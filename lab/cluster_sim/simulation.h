#pragma once

#include "lab/cluster_sim/report.h"

namespace cw::cluster_sim {

struct Options {
  bool list_verdicts = false;
  bool lying_disks = false;  // A planted fault: syncs save nothing.
  bool small_logs = false;   // Every tap's logs hold only a few seconds, and not just those of some seeds.

  // Several chains may be busy, and they may be jammed or opt out. Without it, none of that is drawn.
  bool tries_carriers = true;

  // The faults have dice of their own, so a change in the nodes' messages leaves a seed its story, and a
  // function may send resets. Without it, a seed draws as it did before those were added.
  bool own_dice = true;

  // No tap has a fault, and settings change in bursts. Only a permission that takes new ties may open a gap.
  bool spares_taps = false;

  // The cluster is upgraded meanwhile (rollout.h). With `kills_only_leaders` no other fault is drawn, every
  // chain is busy and tampered with, and the rollout takes its time.
  bool upgrades = false;
  bool kills_only_leaders = false;
};

// Runs a whole cluster under traffic, tampering and faults, and checks the promises. A seed always gives the
// same report. Seeds may run on several threads at once.
Report simulate(uint64_t seed, const Options& options = {});

}  // namespace cw::cluster_sim
