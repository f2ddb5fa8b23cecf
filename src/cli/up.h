#pragma once

#include <CLI/CLI.hpp>

#include "node/run_node.h"

namespace cw::cli {

// `init` and `up`.
void add_up_and_init(CLI::App& app);

// Gives a witness the function that is linked into this program, or null if it has none.
using FunctionMaker = std::function<Result<std::unique_ptr<node::LinkedFunction>>(const node::RunOptions&)>;

void add_run(CLI::App& app, FunctionMaker make_function = {});

// Root's files in a service's folder would lock the service out, so root does `work` as the folder's owner.
Status as_owner_of(const std::filesystem::path& folder, const std::function<Status()>& work);

}  // namespace cw::cli
