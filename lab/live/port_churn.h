#pragma once

#include <future>

#include "lab/check/chain_checker.h"
#include "lab/live/fleet_report.h"
#include "lab/live/plan.h"

namespace cw::lab {

// Plays one host's orchestrator, at the workload's `port_changes` a second. A guest comes, with a row and
// then a tap device, to a random chain whose home is this host, and a few seconds later both go. Names are
// used again. The guests send nothing, so the checker knows every packet, and what they cost shows in its
// figures.
class PortChurn {
 public:
  // The calling thread must be in the host's switch. `plan` must outlive this.
  PortChurn(const Plan& plan, const std::string& host, MeasuredTime time);

  // Waits until that time is over.
  Result<PortChanges> finish();

 private:
  std::vector<std::future<Result<PortChanges>>> workers_;
};

}  // namespace cw::lab
