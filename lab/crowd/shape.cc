#include "lab/crowd/shape.h"

#include <set>

#include "lab/traffic/mix.h"
#include "lab/traffic/random.h"

namespace cw::crowd {
namespace {

using node::Role;

constexpr int kMostServersInAPart = 250;  // They share a thread, and so wait for each other's handshakes.
constexpr int kServersForALedger = 400;
constexpr int kFunctions = 3;
constexpr double kCallsForAPacketASecond = 0.00375;

node::NodeSettings node_on(const std::string& host, int zone, Role role, std::string name) {
  node::NodeSettings node = node::make_node(std::move(name), role, host, node::default_port(role));
  node.zone = zone_name(zone);
  return node;
}

std::string ledger_host(int ledger) { return fmt::format("127.0.1.{}", 1 + ledger); }

}  // namespace

std::string zone_name(int zone) { return fmt::format("zone-{}", zone); }

std::string server_host(int server) { return fmt::format("127.1.{}.{}", server / 250, 1 + server % 250); }

std::string verifier_name(int server) { return fmt::format("verifier-{}", server); }

size_t calls_of(uint32_t chain, double rate) {
  return static_cast<size_t>(rate * kCallsForAPacketASecond + lab::unit_interval(lab::scramble(chain)));
}

int Shape::ledgers() const { return kZones * (2 + servers / kServersForALedger / kZones); }

pb::ChainSpec Shape::chain_spec(uint32_t chain) const {
  const int home = home_of(chain);
  pb::ChainSpec spec;
  spec.set_tenant(fmt::format("t{}", home));
  spec.set_name(fmt::format("c{}", chain));
  spec.set_vni(chain);
  spec.set_tagger(fmt::format("tagger-{}", home));
  spec.set_exit(fmt::format("exit-{}", home));
  spec.add_tagger_at("ports/guests:rx");
  spec.add_exit_at(fmt::format("out{}:tx", chain));
  spec.add_exit_at("ports/guests:tx");
  lab::Random random(lab::scramble(seed, chain));
  for (std::set<int> used{home}; spec.functions_size() < kFunctions;) {
    const int server = static_cast<int>(random.below(servers));
    if (!used.insert(server).second) continue;
    pb::FunctionSpec& function = *spec.add_functions();
    function.set_name(fmt::format("f{}", spec.functions_size()));
    function.set_witness(fmt::format("witness-{}", server));
    function.add_enters(fmt::format("fn{}a:tx", chain));
    function.add_leaves(fmt::format("fn{}b:rx", chain));
  }
  return spec;
}

std::vector<double> Shape::rates() const {
  std::vector<double> rates = lab::chain_rates(chains, chains * lab::kReferenceChainRate, seed);
  lab::Random random(seed);
  for (size_t left = rates.size(); left > 1; --left) std::swap(rates[left - 1], rates[random.below(left)]);
  rates.insert(rates.begin(), 0);
  return rates;
}

std::vector<node::NodeSettings> Shape::real_nodes() const {
  std::vector<node::NodeSettings> nodes;
  nodes.reserve(ledgers() + kZones);
  for (int i = 0; i < ledgers(); ++i)
    nodes.push_back(node_on(ledger_host(i), i % kZones, Role::kLedger, fmt::format("ledger-{}", i)));
  for (int i = 0; i < kZones; ++i)
    nodes.push_back(
        node_on(fmt::format("127.0.2.{}", 1 + i), i, Role::kGateway, fmt::format("gateway-{}", i)));
  return nodes;
}

std::vector<Part> Shape::parts() const {
  std::vector<Part> parts;
  for (int server = 0; server < servers; ++server) {
    const int zone = server * kZones / servers;
    if (server % kMostServersInAPart == 0 || server == servers / 10 || zone != parts.back().zone)
      parts.push_back({zone, server});
    parts.back().end_server = server + 1;
  }
  for (int zone = 0; zone < kZones; ++zone) parts.push_back({zone, servers, servers});
  return parts;
}

std::vector<node::NodeSettings> Shape::nodes_of(const Part& part) const {
  std::vector<node::NodeSettings> nodes;
  for (int server = part.first_server; server < part.end_server; ++server) {
    const std::string host = server_host(server);
    for (const Role role : {Role::kVerifier, Role::kTagger, Role::kExit, Role::kWitness})
      nodes.push_back(node_on(host, part.zone, role, fmt::format("{}-{}", role_name(role), server)));
  }
  for (int i = part.zone; part.first_server == part.end_server && i < ledgers(); i += kZones)
    nodes.push_back(node_on(ledger_host(i), part.zone, Role::kVerifier, fmt::format("spare-{}", i)));
  return nodes;
}

node::Settings Shape::settings(const node::DataFolder& data) const {
  node::Settings settings{.data = data, .nodes = real_nodes()};
  for (const Part& part : parts()) std::ranges::move(nodes_of(part), std::back_inserter(settings.nodes));
  for (int server = 0; server < servers; ++server) settings.tenants.push_back(fmt::format("t{}", server));
  return settings;
}

}  // namespace cw::crowd
