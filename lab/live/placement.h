#pragma once

#include "lab/live/plan.h"

namespace cw::lab {

// Makes the chains of a plan that has its servers, and chooses the server of each tap.
void place_chains(Plan& plan);

}  // namespace cw::lab
