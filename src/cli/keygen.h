#pragma once

#include <CLI/CLI.hpp>

namespace cw::cli {

void add_keygen(CLI::App& app);

}  // namespace cw::cli
