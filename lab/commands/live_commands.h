#pragma once

#include <CLI/CLI.hpp>

// The commands that send real packets. lab/README.md describes them.
namespace cw::lab {

void add_demo(CLI::App& app);
void add_replay(CLI::App& app);
void add_bench_cluster(CLI::App& bench);
void add_bench_overload(CLI::App& bench);
void add_send_and_path(CLI::App& app);
void add_fleet(CLI::App& app);

// `run`, for a function that links its witness.
void add_linked_run(CLI::App& app);

}  // namespace cw::lab
