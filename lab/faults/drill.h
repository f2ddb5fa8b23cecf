#pragma once

#include "lab/faults/alert_watch.h"
#include "lab/faults/catalogue.h"

// A drill shows each alert rule at work. The cluster first runs healthy, and no alert may fire. Each fault
// then lasts until the alerts that it should raise are firing. At the end all must have cleared.
namespace cw::lab {

inline constexpr Nanos kDrillLength = 660 * kSecond;

// Gives this process mounts of its own, so that a disk can be filled. Call it before starting any thread.
Status prepare_for_drill();

// Replaces the plan's tampering with the drill's, which begins after the healthy time.
void script_drill(Plan& plan);

// To be staged once each, in this order, from the start of the traffic.
std::vector<FaultKind> drill_faults(const AlertWatch& alerts);

}  // namespace cw::lab
