#pragma once

#include "control/agent.h"
#include "control/certificate_clock.h"
#include "control/client.h"
#include "control/controller.h"
#include "control/leader_spread.h"
#include "control/silence_watch.h"
#include "control/sync_server.h"
#include "control/trust_relay.h"
#include "control/turns.h"
#include "control/upgrade.h"

namespace cw::control {

// A ledger node: its Raft host, its agent, and the control plane that runs wherever group 0 has a replica.
// It must last until the runtime has stopped.
class LedgerRole {
 public:
  struct Options {
    pb::NodeSpec self;
    std::vector<std::string> ledgers;           // As in Ways.
    raft::MachineFactory make_machine;          // For every group but 0.
    std::function<void(const Error&)> stopped;  // The store has failed; the process should exit.
    std::string cache;                          // As for Agent::start.
    SaveCache save;
    raft::Limits limits;
    pb::Identity identity;           // This node's own.
    std::function<void()> on_trust;  // As for Agent.

    std::function<void()> on_update;  // As for Agent.

    // For every group but 0 that this node leads: adds what its machine knows.
    std::function<void(const raft::StateMachine&, pb::ReplicaReport&)> describe;
    std::function<pb::DiskRoom()> room;
  };

  // `store` holds what found_groups() wrote, or nothing if the node is joining a running cluster.
  LedgerRole(Runtime& runtime, raft::Store& store, Options options);

  raft::Host& host() { return host_; }
  Client& client() { return client_; }
  CertificateClock& certificate_clock() { return certificate_clock_; }
  SilenceWatch& silence_watch() { return silence_watch_; }
  const Agent& agent() const { return agent_; }

  // How many chains have no verifier that is up. Only group 0's leader knows.
  std::optional<uint64_t> unowned_chains() const;

 private:
  raft::HostOptions host_options(const Options& options);
  AgentHooks agent_hooks(const Options& options);
  void serve_commands();
  void take_command(std::string command, Nanos came_at, Runtime::Reply reply);
  void write_off_the_expelled();
  void offer_a_vote();
  void tick();

  Runtime& runtime_;
  Roster roster_;
  raft::GroupClient groups_;
  Client client_;
  std::optional<SyncServer> sync_server_;  // Absent while the host, which it needs, starts its replicas.
  raft::Host host_;
  Turns turns_{runtime_, host_};
  Restater restater_{runtime_, host_};
  SilenceWatch silence_watch_{runtime_, host_};
  LeaderSpread leader_spread_;
  Controller controller_;
  CertificateClock certificate_clock_;
  Agent agent_;
  TrustRelay trust_relay_{runtime_, host_, agent_};
  std::pair<uint64_t, uint64_t>
      written_off_at_;  // The revisions of the agent's and the replica's expulsions.
};

}  // namespace cw::control
