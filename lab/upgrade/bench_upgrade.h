#pragma once

#include "cli/commands.h"

namespace cw::upgrade {

void add_bench_upgrade(CLI::App& bench);

}  // namespace cw::upgrade
