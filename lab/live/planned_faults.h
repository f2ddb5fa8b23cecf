#pragma once

#include <thread>

#include "lab/live/testbed.h"

namespace cw::lab {

// Times count from the start of the measured time. 0 is never.
struct FaultPlan {
  Nanos verifier_at = 0;    // The verifier of the busiest server.
  Nanos leader_at = 0;      // The ledger node that then leads the first group of verdicts.
  Nanos controller_at = 0;  // The one that leads group 0.
  Nanos reload_at = 0;      // Every tenth server. They must run apart.
  Nanos down_for = 20 * kSecond;
};

// Does this host's part of the faults, and prints each. Every host decides for its own nodes.
class PlannedFaults {
 public:
  PlannedFaults(Testbed& testbed, const FaultPlan& plan, Nanos measured_from);

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace cw::lab
