#pragma once

#include "chain.pb.h"

namespace cw {

// Whether one verifier's core can go on from the logs of the one settings to those of the other. It takes the
// same path and legs.
bool goes_on_under(const pb::Chain& before, const pb::Chain& after);

}  // namespace cw
