#pragma once

#include <CLI/CLI.hpp>

namespace cw::lab {

// `bench detect`: how many tamperings of each kind are caught and named, on simulated chains with exact
// truth.
void add_bench_detect(CLI::App& bench);

}  // namespace cw::lab
