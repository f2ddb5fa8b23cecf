#pragma once

#include <CLI/CLI.hpp>

#include "node/run_node.h"

namespace cw::cli {

// `init` and `up`.
void add_up_and_init(CLI::App& app);

// Gives a witness the function that is linked into this program, or null if it has none.
using FunctionMaker = std::function<Result<std::unique_ptr<node::LinkedFunction>>(const node::RunOptions&)>;

void add_run(CLI::App& app, FunctionMaker make_function = {});

}  // namespace cw::cli
