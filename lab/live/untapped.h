#pragma once

#include "lab/live/experiment.h"

namespace cw::lab {

// Carries a local cluster's traffic over the same network and stations, with no ChainWitness at all. The
// summary has the delays, the losses and the lab's costs.
Result<Summary> run_untapped(Shape shape, const Workload& workload, Schedule schedule);

}  // namespace cw::lab
