#pragma once

#include "lab/live/experiment.h"

namespace cw::lab {

// Stands in for a host's nodes with only their agents, on a thread for each core. Each has a TLS connection
// of its own, so the real controller bears what the real nodes would cost it. Returns when the measured time
// is over, with the `agents` figures of docs/lab.md.
Result<Counts> run_agent_crowd(const Plan& plan, const std::string& host, MeasuredTime measured);

}  // namespace cw::lab
