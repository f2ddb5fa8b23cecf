#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.h"

namespace cw::cli {

// Runs `action` when `command` is chosen. Its value becomes the exit code; an error is printed, and exits 2.
void on_run(CLI::App& command, std::function<Result<int>()> action);

// Parses the arguments and runs the chosen command. Returns the exit code.
int run(CLI::App& app, int argc, char** argv);

// Fails if any of what was printed could not be written.
Status flush_output();

}  // namespace cw::cli
