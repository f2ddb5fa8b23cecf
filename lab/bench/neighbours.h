#pragma once

#include <CLI/CLI.hpp>

namespace cw::lab {

// Adds `bench neighbours`: simulated edge servers with the reference placement, and their coverage by chain.
void add_bench_neighbours(CLI::App& bench);

}  // namespace cw::lab
