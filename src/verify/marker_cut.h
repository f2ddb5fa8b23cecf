#pragma once

#include "verify/hop_ends.h"

namespace cw::verify {

// The traces that most likely are a tagger's run, when it gives no evidence: no more than the run has. This
// proves nothing, but lets the timing confirm the rounds after it. `delay` is the usual time from the tagger
// to the exit. Returns nothing while it needs more traces.
std::optional<std::vector<uint64_t>> cut_by_marker(const HopEnds& ends, uint64_t from,
                                                   std::optional<Nanos> delay);

}  // namespace cw::verify
