#pragma once

#include "lab/cluster_sim/cluster.h"
#include "lab/cluster_sim/report.h"

namespace cw::cluster_sim {

// An operator who takes the nodes to the next release (base/rehearsal.h) one by one, in any order, takes some
// back and forward again, and finishes. It must last as long as the world runs.
class Rollout {
 public:
  Rollout(Cluster& cluster, Report& report, uint64_t seed)
      : cluster_(cluster), report_(report), dice_(seed) {}

  // Spreads the steps over this time. The last is repeated until it has worked.
  void begin(Nanos time);

  // Every node and chain must have the next edition by now.
  void check();

 private:
  void install(Cluster::Node& node, const Editions& release);
  void finish();

  Cluster& cluster_;
  Report& report_;
  sim::Dice dice_;
};

}  // namespace cw::cluster_sim
