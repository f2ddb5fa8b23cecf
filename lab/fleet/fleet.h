#pragma once

#include <map>
#include <memory>

#include "control/ledger_role.h"
#include "lab/fleet/metered_runtime.h"
#include "lab/sim/world.h"

// The real control plane in the simulator. Ledger nodes are whole but hold no verdicts; every other node is
// only its agent.
namespace cw::fleet {

inline constexpr std::string_view kOperatorToken = "the simulated operator";

struct Shape {
  int servers = 3;           // Server N has "tagger-N", "witness-N" and "exit-N".
  int pooled_verifiers = 0;  // Each on a host of its own. With none, server N also has "verifier-N".
  int ledgers = 5;           // "ledger-N", each on a host of its own.
  uint32_t replicas = 5;
  uint32_t groups = 2;
  int spares = 2;  // Without a pool: "verifier-1000N", on the host of "ledger-N".
};

pb::NodeSpec node_spec(pb::NodeSpec::Role role, int number, const std::string& host);

// "chain-N" of tenant "acme", with a firewall, all on one server.
// That of a server which runs only this node.
pb::Identity identity_of(const pb::NodeSpec& node, Nanos issued = 0);

pb::ChainSpec chain_spec(int number, int server);

class Fleet {
 public:
  // Only the ledger nodes and tenant "acme" are in the seed. The others, with "gateway-0", register.
  Fleet(uint64_t seed, const Shape& shape);

  sim::World& world() { return world_; }
  sim::Process& process(const std::string& node) { return *nodes_.at(node).process; }
  const std::vector<std::string>& ledgers() const { return ledgers_; }
  std::vector<std::string> nodes_on(const std::string& host) const;

  // Starts a node with an empty disk.
  void add(const pb::NodeSpec& spec);

  // The node must be up.
  const control::Agent& agent(const std::string& node);
  void expect_news(
      const std::string& tap);  // As when a verifier pulls a chain that the tap gives to another.
  control::LedgerRole& ledger(const std::string& node);
  MeteredRuntime& meter(const std::string& ledger);

  std::string& cache(const std::string& node) { return nodes_.at(node).cache; }  // It is read at each start.

  // What a tap has of them. A start leaves just those that the cluster gives back, as with an empty disk.
  pb::SavedBindings& bindings(const std::string& tap) { return nodes_.at(tap).bindings; }

  // How many times the node's on_chain hook has run, over all its lives.
  int chain_events(const std::string& node) const { return nodes_.at(node).chain_events; }

  // The node that leads group 0 in the highest term, or "".
  std::string leader();
  // The newest that a running replica has, or null.
  const control::ClusterState* state();

  // What the chain's verifier will report.
  void set_pps(ChainId chain, double pps) { pps_[chain] = pps; }

  // A verifier reports a chain as unreached, as a real one does, once all its taps have been out of reach for
  // 2 s or one has for 10 s. A tap is so while it is down, and after either of these calls.
  void cut_from_taps(const std::string& verifier) { nodes_.at(verifier).cut_off = true; }
  void make_deaf(const std::string& tap) { nodes_.at(tap).cut_off = true; }

  // While it is, the node's cache cannot be saved.
  void set_disk_full(const std::string& node, bool full) { nodes_.at(node).disk_full = full; }

  // Each runs the world until the operator has an answer.
  Result<pb::ControlResult> submit(const pb::ControlCommand& command);
  Result<pb::ClusterStatus> status(const std::string& node = "");

  // Whether every node that runs has registered, and holds just the chains that the leader's state gives it,
  // at their versions, and every chain has a verifier that runs.
  bool in_step();

  // Runs the world until `done`, which is tested every `step`. Gives the time taken, or kForever.
  Nanos time_until(const std::function<bool()>& done, Nanos limit, Nanos step = 5 * kMillisecond);
  Nanos time_until_in_step(Nanos limit, Nanos step = 5 * kMillisecond);

 private:
  struct Node {
    pb::NodeSpec spec;
    sim::Process* process = nullptr;
    std::vector<std::string> seniors;
    std::string cache;
    pb::SavedBindings bindings;
    int chain_events = 0;
    bool cut_off = false;  // Taps and verifiers, from each other.
    bool disk_full = false;
    int saves = 0;

    void save(std::string contents, const std::function<void(const Status&)>& done);
  };

  sim::Process& add_stopped(const pb::NodeSpec& spec);
  std::shared_ptr<void> boot_ledger(Node& node);
  std::shared_ptr<void> boot_agent(Node& node);
  bool runs(const std::string& node) const;
  bool holds_its_chains(const control::ClusterState& state, const std::string& node);
  template <typename Answer>
  Result<Answer> await(const std::function<void(std::function<void(Result<Answer>)>)>& begin);

  std::map<std::string, Node> nodes_;
  std::vector<std::string> ledgers_;
  std::vector<std::string> first_addresses_;  // Of group 0's founders.
  std::unordered_map<ChainId, double> pps_;
  sim::World world_;
  sim::Process& operator_;
  raft::GroupClient groups_;
  control::Client client_;
};

}  // namespace cw::fleet
