#pragma once

#include <filesystem>
#include <string>

#include "net/credentials.h"
#include "net/http.h"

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
  Path control() const { return root / "control"; }    // Group 0's first members, one address a line.
  Path barred_gateways() const { return root / "barred-gateways"; }  // gateway_list.h
  Path unfinished() const { return root / "setup-unfinished"; }      // There only during the first set-up.
  Path authority_unfinished() const { return root / "authority-unfinished"; }  // While it is replaced.
  Path founding() const { return root / "founding"; }  // A hash of the settings that count only at first.
  Path setup_lock() const { return root / "setup.lock"; }
  Path join_key() const { return root / "join.key"; }  // From a join's first try until it is complete.
  Path joined() const { return root / "joined"; }      // Names the token of the last that was.
  Path owner() const { return root / "owner"; }        // owner.h
  Path cluster() const { return root / "cluster"; }    // This and the next four: incarnation_files.h.
  Path incarnation() const { return root / "incarnation"; }
  Path restoring() const { return root / "restoring"; }  // The next incarnation's set-up, until it is whole,
  Path restored() const { return root / "restored"; }    // and then until it is in place.
  Path before(uint64_t stamp) const { return root / ("before-" + std::to_string(stamp)); }
  Path operator_token() const { return root / "operator.token"; }
  Path tenant_token(const std::string& tenant) const {
    return root / "tenants" / (http::escape(tenant) + ".token");
  }
  Path log(const std::string& node) const { return root / "logs" / (node + ".log"); }

  // A node's copy of its server's certificate, then its key. The node renews both.
  Path identity(const std::string& node) const { return root / "identities" / (node + ".pem"); }
  // A ledger node's copy of the authority's key, with which it signs renewals.
  Path signing_key(const std::string& node) const { return root / "identities" / (node + ".signing-key"); }
  io::Credentials credentials(const std::string& node) const {
    return {authority(), identity(node), identity(node)};
  }

  // All that a node writes: its "disk".
  Path state(const std::string& node) const { return root / "state" / node; }
  Path owner(const std::string& node) const { return state(node) / "owner"; }
  Path store(const std::string& node) const { return state(node) / "store"; }
  Path cache(const std::string& node) const { return state(node) / "cache"; }
  Path pulse(const std::string& node) const { return state(node) / "pulse"; }  // A gateway's.
  // A founder's first command, until its first start has made its store from that.
  Path seed(const std::string& node) const { return state(node) / "seed"; }
  // With the seed of a restore, the state of one of the founder's groups.
  Path import(const std::string& node, uint32_t group) const {
    return state(node) / ("seed-" + std::to_string(group));
  }
  // What the operator leaves for a ledger node, until it has read them: a file for each address that is
  // written off, and the hash of a new operator's token.
  Path write_offs(const std::string& node) const { return state(node) / "written-off"; }
  Path token_reset(const std::string& node) const { return state(node) / "token-reset"; }
  Path lock(const std::string& node) const { return state(node) / "lock"; }  // Made by the node's first run.
};

}  // namespace cw::node
