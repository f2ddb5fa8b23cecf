#pragma once

#include <CLI/CLI.hpp>

namespace cw::fleet {

// `bench control`: the control plane of a whole fleet, in the simulator.
void add_bench_control(CLI::App& bench);

}  // namespace cw::fleet
