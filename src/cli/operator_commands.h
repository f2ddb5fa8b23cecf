#pragma once

#include <CLI/CLI.hpp>

namespace cw::cli {

void add_chain_commands(CLI::App& app);
void add_port_commands(CLI::App& app);
void add_tenant_commands(CLI::App& app);  // Also rotate-operator-token.
void add_push_commands(CLI::App& app);
void add_key_commands(CLI::App& app);  // Also audit.
void add_sign_in_commands(CLI::App& app);
void add_cluster_commands(CLI::App& app);  // node and retention.
void add_invite(CLI::App& server);
void add_join(CLI::App& app);
void add_upgrade_commands(CLI::App& app);
void add_status(CLI::App& app);
void add_recovery_commands(CLI::App& app);  // backup, restore and write-off.

inline void add_operator_commands(CLI::App& app) {
  add_status(app);
  add_chain_commands(app);
  add_port_commands(app);
  add_tenant_commands(app);
  add_cluster_commands(app);
  add_join(app);
  add_upgrade_commands(app);
  add_recovery_commands(app);
}

// Makes a token, and saves it in a file that must be new.
Result<std::string> write_new_token(const std::string& path);

}  // namespace cw::cli
