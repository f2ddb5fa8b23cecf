#pragma once

#include <CLI/CLI.hpp>

namespace cw::cli {

// `init` and `up`.
void add_up_and_init(CLI::App& app);

void add_run(CLI::App& app);

}  // namespace cw::cli
