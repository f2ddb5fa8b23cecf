#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "control/changeover.h"
#include "control/directory.h"
#include "control/uplink.h"

namespace cw::control {

// Stores a cache. `done` gets the outcome of each try, unless a later cache has taken this one's place.
using SaveCache = std::function<void(std::string cache, std::function<void(const Status&)> done)>;

// What a role hears from its agent and tells it. Each is optional, and runs with the directory up to date.
struct AgentHooks {
  // A chain is new to this node, or its settings, a step of its closing or (except on a tap) its
  // assignment changed. A verifier gets it only after the chain's group.
  std::function<void(const pb::ChainRecord&)> on_chain;
  std::function<void(ChainId)> on_chain_gone;
  std::function<void(const pb::Group&)> on_group;
  std::function<void()> on_trust;  // Someone was expelled or admitted, or the certificate clock has moved.

  // After the calls above, once for each batch of news.
  std::function<void()> on_update;

  // Fills in the node's load before each sync.
  std::function<void(pb::NodeReport&)> report;

  // A tap's bindings: kept_bindings.h. It hears of the cluster's once, before any chain that the cluster
  // sends. Only then is it asked for its own, after each report.
  std::function<void(const pb::SavedBindings&)> on_bindings;
  std::function<pb::SavedBindings()> bindings;

  // Gives what to pass to start() after a restart. A tap's cache holds its chains' keys.
  SaveCache save;
};

// Every node runs one. It registers the node, sends its heartbeats and keeps its Directory current.
class Agent {
 public:
  Agent(Runtime& runtime, pb::NodeSpec self, Ways ways, AgentHooks hooks);

  // Runs the hooks for what `cache` holds before it returns, so a tap forwards with the cluster unreachable.
  // The cache may be empty. An unreadable one is logged and left aside. Of one that is from another
  // incarnation than the node's certificate, only a tap's chains are kept.
  void start(const std::string& cache = {}, uint64_t incarnation = 0);

  // The two halves of that. It calls nobody before the second.
  void load(const std::string& cache, uint64_t incarnation);
  void begin_syncing() { uplink_.start(); }

  const pb::NodeSpec& self() const { return self_; }
  const Directory& directory() const { return directory_; }

  // When it last asked group 0 and so came to have the whole directory, on the runtime's clock, or kLongAgo.
  Nanos synced_at() const { return synced_at_; }

  // The outcome of its last try to save.
  const Status& disk() const { return disk_; }

  // The RPC address that last answered: group 0's leader, if syncs_with_leader().
  const std::string& replica() const { return uplink_.replica(); }
  bool is_refused() const { return uplink_.is_refused(); }
  const std::string& trouble() const { return uplink_.trouble(); }

  // Another node speaks of a change that this one has not heard of.
  void expect_news() { uplink_.expect_news(); }

  // Takes another ledger node's word of all expulsions up to that time: trust_relay.h.
  void hear_of_trust(const pb::SyncUpdate& update, Nanos as_of);

 private:
  pb::SyncRequest request();
  void add_bindings(pb::SyncRequest& request);
  void on_update(pb::SyncUpdate update, Nanos asked_at);
  void learn(const pb::SyncUpdate& update);
  bool learn_edition(const pb::SyncUpdate& update);
  bool learn_trust(const pb::SyncUpdate& update);
  void confirm_ports(pb::SyncUpdate& update) const;
  bool is_news(const pb::ChainRecord& record) const;
  void save(uint64_t revision_before);
  std::string cache() const;

  Runtime& runtime_;
  const pb::NodeSpec self_;
  const AgentHooks hooks_;
  const uint64_t life_;
  Directory directory_;
  Changeover changeover_{self_.name(), 0};
  pb::Mark mark_;        // The latest that it has had.
  std::string cluster_;  // The name of the first that answered. The cache is that one's.
  Nanos synced_at_ = kLongAgo;
  bool answered_ = false;
  std::optional<uint64_t> saved_;                   // As in NodeReport.
  std::optional<uint64_t> bindings_sum_;            // Of those that the cluster has.
  std::optional<pb::SavedBindings> told_bindings_;  // Until the next update.
  uint64_t saves_ = 0;
  Status disk_;
  Uplink uplink_;
};

}  // namespace cw::control
