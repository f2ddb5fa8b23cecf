#pragma once

#include "lab/live/experiment.h"

namespace cw::lab {

// A listener that writes each verdict, and each change of freshness, with the time that it was read.
// With an empty path it does nothing.
Result<Experiment::Listener> open_verdict_log(const std::string& path);

}  // namespace cw::lab
