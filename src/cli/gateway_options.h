#pragma once

#include <CLI/CLI.hpp>
#include <optional>

#include "net/http_client.h"
#include "setup/data_folder.h"

namespace cw::cli {

inline constexpr const char* kQuickRequest = "/v1/signer";  // It needs no ledger.

// How a command reaches the gateways. What the flags and the environment leave unsaid comes from the data
// folder of a local cluster: its gateways, its certificate authority and its operator's token.
struct GatewayOptions {
  std::vector<std::string> gateways;
  std::string token_file;
  std::string authority;
  std::string data_dir;
  Nanos timeout = http::Client::Options().timeout;

  // Adds --gateway, --token-file, --ca and --data-dir. This object must outlive the parsing.
  void add_to(CLI::App& command);

  Result<std::unique_ptr<http::Client>> connect() const;

  // The data folder, if it is that of the cluster which these options reach.
  std::optional<node::DataFolder> own_folder() const;
};

}  // namespace cw::cli
