#pragma once

#include <CLI/CLI.hpp>

// The commands with which a tenant reads a live cluster.
namespace cw::cli {

void add_chains(CLI::App& app);
void add_observe(CLI::App& app);
void add_incidents(CLI::App& app);
void add_acknowledge(CLI::App& app);
void add_flows(CLI::App& app);
void add_hours(CLI::App& app);
void add_export_commands(CLI::App& app);  // export, signer and check-export.

}  // namespace cw::cli
