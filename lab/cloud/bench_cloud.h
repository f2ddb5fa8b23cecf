#pragma once

#include "cli/commands.h"

namespace cw::cloud {

// `bench cloud`: lab/README.md.
void add_bench_cloud(CLI::App& bench);

}  // namespace cw::cloud
