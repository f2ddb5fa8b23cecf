#pragma once

#include "setup/settings.h"

namespace cw::crowd {

inline constexpr int kZones = 3;

// The nodes that one process plays. They are in one zone, and fail together.
struct Part {
  int zone = 0;
  int first_server = 0;
  int end_server = 0;  // A part with no servers plays its zone's spare verifiers.
};

// A fleet on loopback addresses. Every process of a run derives the same from these numbers.
// Chain N has the id and the VNI N, and the name "cN".
struct Shape {
  int servers = 600;
  int chains = 4000;
  uint64_t seed = 1;
  bool agents_only = false;  // Verifiers claim their chains, and save no verdicts.

  int ledgers() const;
  int home_of(uint32_t chain) const { return static_cast<int>(chain - 1) % servers; }
  pb::ChainSpec chain_spec(uint32_t chain) const;
  // By chain id, the packets a second of the reference mix.
  std::vector<double> rates() const;

  // The ledgers and gateways, which are real processes.
  std::vector<node::NodeSettings> real_nodes() const;
  // In the order of their servers. No part has servers both in the first tenth and after it.
  std::vector<Part> parts() const;
  std::vector<node::NodeSettings> nodes_of(const Part& part) const;
  node::Settings settings(const node::DataFolder& data) const;  // With the tenants, and without the chains.
};

std::string zone_name(int zone);
std::string server_host(int server);
std::string verifier_name(int server);
// The blocks that a chain of this rate ends in each round, beside its pool's.
size_t calls_of(uint32_t chain, double rate);

}  // namespace cw::crowd
