#pragma once

#include "verify/hop_ends.h"

namespace cw::verify {

// Guesses which traces are the tagger's next run when it has no evidence to give, from the manifest's
// counts, markers and times. A wrong guess only spoils a MAC. Returns nothing if it needs more input.
std::optional<std::vector<Match>> cut_by_marker(const HopEnds& ends);

}  // namespace cw::verify
