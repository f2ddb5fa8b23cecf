#pragma once

#include <CLI/CLI.hpp>

namespace cw::cluster_sim {

void add_simulate(CLI::App& app);

}  // namespace cw::cluster_sim
