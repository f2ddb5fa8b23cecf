#include "setup/settings.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/text.h"
#include "os/free_ports.h"
#include "os/host.h"

namespace cw::node {
namespace {

constexpr std::array<std::string_view, 6> kRoleNames{"tagger",   "witness", "exit",
                                                     "verifier", "ledger",  "gateway"};
constexpr std::array kSpecRoles{pb::NodeSpec::TAGGER,   pb::NodeSpec::WITNESS, pb::NodeSpec::EXIT,
                                pb::NodeSpec::VERIFIER, pb::NodeSpec::LEDGER,  pb::NodeSpec::GATEWAY};

constexpr Nanos kShortestCertificateLife = 30 * kSecond;
constexpr Nanos kLongestCertificateLife = kSecond * 3600 * 24 * 365;

// A node's name becomes a file's name and a certificate's.
bool is_node_name(std::string_view name) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_' || c == '.'; };
  return !name.empty() && name.size() <= 63 && std::isalnum(static_cast<unsigned char>(name[0])) &&
         std::ranges::all_of(name, allowed);
}

std::vector<std::string> ports_of(const NodeSettings& node) {
  std::vector<std::string> ports;
  const auto take = [&](std::string_view protocol, uint16_t port) {
    ports.push_back(fmt::format("{} port {} of {}", protocol, port, node.host));
  };
  take("TCP", node.port);
  take("TCP", node.metrics_port);
  if (node.role == Role::kGateway) take("TCP", node.api_port);
  if (node.is_tap()) take("UDP", node.packet_port);
  if (node.role == Role::kWitness) take("UDP", node.return_port);
  return ports;
}

Status check_node(const NodeSettings& node) {
  if (!is_node_name(node.name)) {
    return fail(Code::kInvalid, "\"{}\" cannot name a node: use up to 63 letters, digits, '-', '_' and '.'",
                node.name);
  }
  if (!node.zone.empty() && !is_node_name(node.zone)) {
    return fail(Code::kInvalid,
                "node {}: \"{}\" cannot name a zone: use up to 63 letters, digits, '-', '_' and '.'",
                node.name, node.zone);
  }
  for (const std::string* host : {&node.host, &node.listen, &node.packet_host, &node.return_listen}) {
    if (io::is_host(*host) || (host->empty() && host != &node.host && host != &node.listen)) continue;
    return fail(Code::kInvalid, "node {}: \"{}\" is not a host name or an IP address", node.name, *host);
  }
  if (node.host == "0.0.0.0" || node.host == "::") {
    return fail(Code::kInvalid, "node {}: `host` is how others reach it, so {} belongs in `listen`",
                node.name, node.host);
  }
  if (node.api_certificate.empty() != node.api_key.empty()) {
    return fail(Code::kInvalid, "node {}: api_certificate and api_key go together", node.name);
  }
  return {};
}

}  // namespace

std::string_view role_name(Role role) { return kRoleNames[static_cast<size_t>(role)]; }

Result<Role> parse_role(std::string_view name) {
  const auto found = std::ranges::find(kRoleNames, name);
  if (found != kRoleNames.end()) return static_cast<Role>(found - kRoleNames.begin());
  return fail(Code::kInvalid, "\"{}\" is not a role; the roles are {}", name, fmt::join(kRoleNames, ", "));
}

bool share_a_port(const NodeSettings& one, const NodeSettings& other) {
  if (one.host != other.host) return false;
  const std::vector<std::string> taken = ports_of(one);
  return std::ranges::find_first_of(taken, ports_of(other)) != taken.end();
}

NodeSettings make_node(std::string name, Role role, std::string host, uint16_t port) {
  const char* everywhere = host.find(':') == std::string::npos ? "0.0.0.0" : "::";
  std::string listen = io::is_loopback(host) ? host : everywhere;
  const uint16_t second = port + 1;
  const uint16_t third = port + 2;
  return {.name = std::move(name),
          .role = role,
          .host = std::move(host),
          .listen = std::move(listen),
          .port = port,
          .metrics_port = second,
          .api_port = third,
          .packet_port = port,
          .return_port = second};
}

std::string NodeSettings::address(uint16_t which) const { return format_host_port({host, which}); }
std::string NodeSettings::listen_address(uint16_t which) const { return format_host_port({listen, which}); }
bool NodeSettings::api_uses_tls() const { return !api_certificate.empty() || !io::is_loopback(listen); }

std::string NodeSettings::api_url() const {
  return (api_uses_tls() ? "https://" : "http://") + address(api_port);
}

pb::NodeSpec NodeSettings::spec() const {
  pb::NodeSpec spec;
  spec.set_name(name);
  spec.set_role(kSpecRoles[static_cast<size_t>(role)]);
  spec.set_host(server.empty() ? host : server);
  spec.set_zone(zone);
  spec.set_rpc_address(address(port));
  if (is_tap())
    spec.set_packet_address(format_host_port({packet_host.empty() ? host : packet_host, packet_port}));
  spec.set_capacity_pps(capacity_pps);
  if (role == Role::kGateway) spec.set_api_port(api_port);
  return spec;
}

const NodeSettings* Settings::find(std::string_view name) const {
  const auto found = std::ranges::find(nodes, name, &NodeSettings::name);
  return found == nodes.end() ? nullptr : &*found;
}

Status Settings::check() const {
  if (certificate_life < kShortestCertificateLife || certificate_life > kLongestCertificateLife) {
    return fail(Code::kInvalid, "certificate_life must be from {} to {}",
                format_duration(kShortestCertificateLife), format_duration(kLongestCertificateLife));
  }
  std::set<std::string_view> names;
  std::map<std::string, std::string_view> port_owners;
  for (const NodeSettings& node : nodes) {
    if (Status sound = check_node(node); !sound) return sound;
    if (!names.insert(node.name).second) return fail(Code::kInvalid, "two nodes are named {}", node.name);
    for (const std::string& port : ports_of(node)) {
      const auto [owner, free] = port_owners.emplace(port, node.name);
      if (free) continue;
      return fail(Code::kInvalid, "{} and {} both use {}; give one of them another `port`", owner->second,
                  node.name, port);
    }
  }
  for (const std::string& address : control) {
    if (const auto parsed = parse_host_port(address); !parsed) return parsed.error();
  }
  return {};
}

Result<Settings> local_settings(const std::filesystem::path& data_dir, const LocalShape& shape) {
  const std::array counts{shape.taggers,   shape.witnesses, shape.exits,
                          shape.verifiers, shape.ledgers,   shape.gateways};
  int ports = 0;
  for (const int count : counts) ports += count * kPortsPerNode;
  auto port = shape.first_port != 0 ? shape.first_port : io::find_free_ports(ports);
  if (!port) return port.error();
  Settings settings{.data = {data_dir}};
  for (size_t role = 0; role < counts.size(); ++role) {
    for (int number = 1; number <= counts[role]; ++number, *port += kPortsPerNode) {
      settings.nodes.push_back(make_node(fmt::format("{}-{}", kRoleNames[role], number),
                                         static_cast<Role>(role), "127.0.0.1", *port));
    }
  }
  return settings;
}

}  // namespace cw::node
