#pragma once

#include <filesystem>
#include <string>

#include "io/credentials.h"

namespace cw::node {

inline constexpr const char* kDefaultDataFolder = "chainwitness-data";

// Where a cluster keeps its files on one machine.
struct DataFolder {
  using Path = std::filesystem::path;

  Path root;

  Path settings() const { return root / "chainwitness.toml"; }
  Path authority() const { return root / "ca.crt"; }
  Path authority_key() const { return root / "ca.key"; }
  Path gateways() const { return root / "gateways"; }  // One URL a line.
  Path operator_token() const { return root / "operator.token"; }
  Path tenant_token(const std::string& tenant) const { return root / "tenants" / (tenant + ".token"); }
  Path log(const std::string& node) const { return root / "logs" / (node + ".log"); }

  // A node's certificate, then its key.
  Path identity(const std::string& node) const { return root / "identities" / (node + ".pem"); }
  io::Credentials credentials(const std::string& node) const {
    return {authority(), identity(node), identity(node)};
  }

  // All that a node writes: its "disk". A ledger's store, or another role's cache of its settings.
  Path state(const std::string& node) const { return root / "state" / node; }
};

}  // namespace cw::node
