#pragma once

#include <algorithm>
#include <array>

#include "setup/settings.h"

// The settings that refine a node once its name, role, host and port are known. Each is a key of [[node]]
// and, with '-' for '_', a flag of `chainwitness run`.
namespace cw::node {

template <typename Value>
struct NodeKey {
  std::string_view name;
  Value NodeSettings::* field;
  std::string_view help;

  std::string flag() const {
    std::string text = "--" + std::string(name);
    std::ranges::replace(text, '_', '-');
    return text;
  }
};

inline constexpr std::array<NodeKey<std::string>, 7> kTextKeys{{
    {"listen", &NodeSettings::listen, "The address to bind (all, unless the host is loopback)"},
    {"server", &NodeSettings::server, "Nodes of one server fail together (the host)"},
    {"zone", &NodeSettings::zone, "Servers of one zone may fail together (none)"},
    {"packet_host", &NodeSettings::packet_host, "Where the hop before sends VXLAN (the host)"},
    {"return_listen", &NodeSettings::return_listen, "The address at which a witness hears its functions"},
    {"api_certificate", &NodeSettings::api_certificate, "A gateway's certificate for clients (its own)"},
    {"api_key", &NodeSettings::api_key, "That certificate's key"},
}};

inline constexpr std::array<NodeKey<uint16_t>, 4> kPortKeys{{
    {"metrics_port", &NodeSettings::metrics_port, "TCP: /metrics and /healthz (port + 1)"},
    {"api_port", &NodeSettings::api_port, "TCP: a gateway's API (port + 2)"},
    {"packet_port", &NodeSettings::packet_port, "UDP: a tap's VXLAN from the hop before (port)"},
    {"return_port", &NodeSettings::return_port, "UDP: a witness's VXLAN from its functions (port + 1)"},
}};

inline constexpr std::array<NodeKey<uint32_t>, 2> kCountKeys{{
    {"capacity_pps", &NodeSettings::capacity_pps, "The packets a second that a verifier may be given"},
    {"memory_mib", &NodeSettings::memory_mib,
     "What a verifier shares between tenants (half of the machine's)"},
}};

// It spares an install step, and is off since it drops packets: journal/bugs/F80-first-attach-drops.md.
inline constexpr NodeKey<bool> kClsactKey{
    "add_clsact", &NodeSettings::add_clsact,
    "Before Linux 6.6: a tap adds clsact to a running interface, though that may drop packets (false)"};

template <typename Visitor>
void for_each_node_key(const Visitor& visit) {
  for (const auto& key : kTextKeys) visit(key);
  for (const auto& key : kPortKeys) visit(key);
  for (const auto& key : kCountKeys) visit(key);
  visit(kClsactKey);
}

// Visits the keys in which `node` differs from the defaults for its role, host and port.
template <typename Visitor>
void for_each_changed_key(const NodeSettings& node, const Visitor& visit) {
  const NodeSettings plain = make_node(node.name, node.role, node.host, node.port);
  for_each_node_key([&](const auto& key) {
    if (node.*key.field != plain.*key.field) visit(key, node.*key.field);
  });
}

}  // namespace cw::node
