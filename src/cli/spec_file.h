#pragma once

#include <optional>

#include "cli/operator_client.h"

// The commands that take a file of tenants and chains. Each checks the whole file, sends it in batches that
// take full effect or none, and can be repeated.
namespace cw::cli {

struct ApplyOptions {
  bool wait = false;  // These are as in ApplySpecs.
  bool allow_absent = false;
  bool dry_run = false;
  std::string if_version;
};

Result<int> apply_file(OperatorClient& client, const std::string& path, ApplyOptions options);

enum class Listed : bool { kChains, kTenants };

Result<int> remove_listed(OperatorClient& client, const std::string& path, Listed what);

// Lets --file stand in for the command's argument called `name`. Exactly one of them must then be given.
std::shared_ptr<std::optional<std::string>> add_file_instead(CLI::App& command, const std::string& name);

}  // namespace cw::cli
