#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "control.pb.h"
#include "net/authority.h"
#include "setup/data_folder.h"

namespace cw::node {

enum class Role : uint8_t { kTagger, kWitness, kExit, kVerifier, kLedger, kGateway };

std::string_view role_name(Role role);
Result<Role> parse_role(std::string_view name);

// One process. make_node() fills in the defaults.
struct NodeSettings {
  std::string name;
  Role role = Role::kTagger;
  std::string host;           // How others reach it.
  std::string listen;         // The address that it binds.
  uint16_t port = 0;          // TCP: calls from other nodes.
  uint16_t metrics_port = 0;  // TCP: /metrics and /healthz.
  uint16_t api_port = 0;      // TCP, gateways only.
  uint16_t packet_port = 0;   // UDP, taps only: VXLAN from the hop before.
  uint16_t return_port = 0;   // UDP, witnesses only: VXLAN back from the function.

  // These are empty or 0 unless they differ from the default.
  std::string server;         // Nodes of one server fail together. Default: `host`.
  std::string zone;           // Servers of one zone may fail together. Default: none.
  std::string packet_host;    // Where the hop before sends packets. Default: `host`.
  std::string return_listen;  // The address on a witness's link to its functions. Default: `listen`.
  uint32_t capacity_pps = 0;  // What a verifier may be given.
  uint32_t memory_mib = 0;    // What a verifier shares between tenants. Default: half of the machine's.
  bool add_clsact = false;    // Before Linux 6.6 a tap may add that qdisc to a running interface.

  // Gateways only: PEM files to show to clients in place of the node's own certificate.
  std::string api_certificate;
  std::string api_key;

  bool implied = false;  // A spare that the settings file lacks. It joins the cluster when it first runs.

  bool operator==(const NodeSettings&) const = default;

  std::string address(uint16_t which) const;         // "host:port"
  std::string listen_address(uint16_t which) const;  // "listen:port"
  bool api_uses_tls() const;                         // Always, unless it listens on loopback alone.
  std::string api_url() const;
  bool is_tap() const { return role <= Role::kExit; }

  // The node as it describes itself to the cluster.
  pb::NodeSpec spec() const;
};

// A node takes this many ports in a row, from `port`, unless told otherwise.
inline constexpr uint16_t kPortsPerNode = 3;

inline constexpr uint16_t kDefaultFirstPort = 7100;

// Each role has a hundred ports of its own, counted from `first_port`.
constexpr int default_port(Role role, int first_port = kDefaultFirstPort) {
  return first_port + 100 * static_cast<int>(role);
}

NodeSettings make_node(std::string name, Role role, std::string host, uint16_t port);

bool share_a_port(const NodeSettings& one, const NodeSettings& other);

// A whole cluster, or one machine's part of it.
struct Settings {
  DataFolder data{kDefaultDataFolder};
  uint32_t groups = 0;    // Raft groups for verdicts, besides group 0. 0 suits it to the fleet.
  uint32_t replicas = 5;  // Of each group.
  Nanos retention = 0;    // 0 keeps verdicts for good.

  Nanos certificate_life = io::kDefaultCertificateLife;

  // Where nodes first look for group 0. Empty: its first members, as set-up recorded them.
  std::vector<std::string> control;

  std::vector<NodeSettings> nodes;

  // Implied spares that join `nodes` only if the cluster has had them, which its folder does not show.
  std::vector<NodeSettings> possible_spares;

  // What a new cluster starts with. Set-up makes a token for each tenant.
  std::vector<std::string> tenants;
  std::vector<pb::ChainSpec> chains;
  std::filesystem::path file;  // Where they were read from, if anywhere.

  const NodeSettings* find(std::string_view name) const;

  // Names the first fault: a bad name or address, a name used twice, or two nodes on one port.
  Status check() const;
};

struct LocalShape {
  int taggers = 1;
  int witnesses = 3;
  int exits = 1;
  int verifiers = 2;
  int ledgers = 5;
  int gateways = 1;
  uint16_t first_port = 0;  // 0 picks ports that are free now.
};

// A cluster on 127.0.0.1, with nodes named "tagger-1", "witness-1" and so on, and no tenants.
Result<Settings> local_settings(const std::filesystem::path& data_dir, const LocalShape& shape);

}  // namespace cw::node
