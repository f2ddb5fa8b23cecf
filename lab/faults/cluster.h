#pragma once

#include "cli/operator_client.h"
#include "lab/faults/outages.h"
#include "lab/faults/probe.h"
#include "lab/faults/provoker.h"
#include "lab/faults/relay.h"
#include "lab/live/network.h"
#include "setup/supervisor.h"

namespace cw::lab {

// A plan's cluster on this machine, with a relay between its nodes and a probe and a provoker for each
// server, and what an operator can see of it and do to it. Every method may be called from any thread.
class FaultCluster {
 public:
  using Nodes = Relay::Nodes;

  struct Replica {
    std::string node;
    uint32_t group = 0;
    bool leading = false;
    bool recovering = false;
  };

  // Makes the plan's data folder. Returns once every node is ready.
  static Result<std::unique_ptr<FaultCluster>> start(Plan plan);

  const Plan& plan() const { return plan_; }
  const Network& network() const { return *network_; }
  const node::Settings& settings() const { return settings_; }  // As the nodes have them.
  node::Supervisor& supervisor() const { return *supervisor_; }
  Outages& outages() { return outages_; }  // It has no chains unless the taps are in the kernel.
  Relay& relay() const { return *relay_; }
  const std::vector<std::unique_ptr<Probe>>& probes() const { return probes_; }
  const std::vector<std::unique_ptr<Provoker>>& provokers() const { return provokers_; }

  Nodes all() const;
  Nodes all(node::Role role) const;

  // From the metrics of the ledger nodes that answer.
  std::vector<Replica> replicas() const;

  // Whether every group has a leader and all its replicas, and none is recovering.
  bool ledgers_whole() const;

  // Calls an operator's endpoint, and tries again until `deadline` while the cluster cannot answer.
  // `withheld` is as in open_gateways().
  Status operate(std::string_view method, const std::string& path, Nanos deadline,
                 const google::protobuf::Message* body = nullptr, Nanos withheld = 0) const;
  Result<pb::ChainList> chains() const;
  Result<pb::ClusterStatus> status() const;

 private:
  explicit FaultCluster(Plan plan) : plan_(std::move(plan)), settings_(plan_.settings) {}

  Status found();

  template <typename Answer>
  Result<Answer> ask(std::string_view method, const std::string& path,
                     const google::protobuf::Message* body = nullptr, Nanos withheld = 0) const;

  Plan plan_;
  node::Settings settings_;
  std::unique_ptr<Network> network_;
  Outages outages_;
  std::vector<std::unique_ptr<Probe>> probes_;
  std::vector<std::unique_ptr<Provoker>> provokers_;
  std::unique_ptr<node::Supervisor> supervisor_;
  std::unique_ptr<Relay> relay_;
};

}  // namespace cw::lab
