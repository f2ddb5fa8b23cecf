#pragma once

#include <CLI/CLI.hpp>

namespace cw::lab {

void add_bench_failover(CLI::App& bench);

}  // namespace cw::lab
