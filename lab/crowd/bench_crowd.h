#pragma once

#include <CLI/CLI.hpp>

namespace cw::crowd {

void add_bench_crowd(CLI::App& bench);

}  // namespace cw::crowd
