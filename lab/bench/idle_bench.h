#pragma once

#include <CLI/CLI.hpp>

namespace cw::lab {

void add_idle_bench(CLI::App& bench);

}  // namespace cw::lab
