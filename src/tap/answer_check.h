#pragma once

#include "tap/log.h"
#include "tap/pull.h"

// A tap is trusted for its own chains alone, and its verifier has others. So the verifier takes no answer
// that no tap could have given. What passes these checks may be false, but is safe to work on.
namespace cw::tap {

// Whether a tap of this role could have logged the run on this side, between these times.
bool could_be_logged(const Run& run, Role role, Side side, Nanos earliest, Nanos latest);

// The same for every run of this news, in an answer of that time.
bool could_be_logged(const News& news, Role role, Nanos now);

// Whether the answer has a usable clock, and the evidence that the pull asked for.
bool could_answer(const PullAnswer& answer, const Pull& pull);

// Brings the times that only bound something near enough to the answer's own that no sum of them overflows.
void rein_in(PullAnswer& answer);

}  // namespace cw::tap
