#pragma once

#include <deque>

#include "control/client.h"
#include "lab/cluster_sim/simulation.h"
#include "lab/rig/sim_path.h"
#include "node/roles/ledger_node.h"

namespace cw::cluster_sim {

inline constexpr const char* kTenant = "acme";  // Also its token.

// Every role's real logic, in a cluster whose shape is drawn from the world's dice: three or five replicas
// with up to two spare ledger nodes, two or three verifiers, two gateways, and two or three chains that share
// seven taps.
class Cluster {
 public:
  struct Node {
    pb::NodeSpec spec;
    sim::Process* process = nullptr;
    std::string cache;
    std::optional<std::string> handed_over;  // A tap's logs, during a reload.
  };

  struct Chain {
    Chain(sim::World& world, const lab::SimPath::Settings& settings, uint32_t vni)
        : path(world, settings, vni) {}

    lab::SimPath path;
    pb::ChainSpec spec;  // As it began.
    bool may_lose_a_function = false;
    Nanos lost_a_function_at = kForever;  // When that was first asked for, on the history's clock.
  };

  explicit Cluster(uint64_t seed, const Options& options = {.tries_carriers = false, .own_dice = false});

  sim::World& world() { return world_; }
  std::deque<Node>& nodes() { return nodes_; }
  std::vector<Node*> nodes_in(pb::NodeSpec::Role role);
  std::deque<Chain>& chains() { return chains_; }
  const Options& options() const { return options_; }
  sim::Dice& fault_dice() { return options_.own_dice ? fault_dice_ : world_.dice(); }
  uint32_t replicas() const { return replicas_; }
  uint64_t evictions();  // From the logs of all the taps, which must be up.
  std::vector<std::string> describe() const;
  std::vector<std::string> describe_replicas();

  // Offers every chain's traffic from now until this time has passed.
  void send_traffic(Nanos time);

  // Sends an operator's command, which may or may not take effect. `done` may be empty.
  void submit(const pb::ControlCommand& command, std::function<void(bool)> done = {});

  // Gives a running node a new process, in no time. With `kills_only_leaders` a tap hands over its logs,
  // and so first waits for its MACs.
  void reload(Node& node, Nanos waited = 0);

  // Null while the node is down.
  static raft::Host* host_of(const Node& ledger);
  // The newest that a running replica has, or null.
  const control::ClusterState* state();

 private:
  Node& add_node(pb::NodeSpec::Role role, int number);
  void add_chain(uint32_t index);
  std::set<ChainId> chain_ids() const;
  void found();
  std::shared_ptr<void> boot(Node& node);
  std::shared_ptr<void> boot_tap(Node& node, const node::Membership& membership);
  void offer_until(Chain& chain, Nanos end);

  std::deque<Node> nodes_;
  std::deque<Chain> chains_;
  uint64_t first_tagger_ = 0;  // What the first chain drew.
  uint64_t first_exit_ = 0;
  Options options_;
  sim::Dice fault_dice_;
  sim::World world_;
  uint32_t replicas_;
  raft::Limits limits_;
  lab::SimTap::Sizes tap_sizes_;
  raft::Addresses founders_;  // Of group 0.
  raft::GroupClient groups_;
  control::Client client_;
};

}  // namespace cw::cluster_sim
