#pragma once

#include "cli/commands.h"

namespace cw::lab {

void add_faults(CLI::App& app);

}  // namespace cw::lab
