#pragma once

#include <CLI/CLI.hpp>
#include <nlohmann/json_fwd.hpp>

// The commands with which a tenant reads a live cluster.
namespace cw::cli {

void add_chains(CLI::App& app);
void add_observe(CLI::App& app);
void add_incidents(CLI::App& app);
void add_acknowledge(CLI::App& app);
void add_flows(CLI::App& app);
void add_hours(CLI::App& app);
void add_export_commands(CLI::App& app);  // export, signer and check-export.

// " at 7 packets, 40 more since", or nothing if an earlier release saved it.
std::string describe_covered(const nlohmann::json& acknowledgement);

}  // namespace cw::cli
