#pragma once

#include <deque>

#include "base/verdict.h"
#include "cli/operator_client.h"
#include "lab/crowd/shape.h"
#include "setup/child.h"
#include "setup/supervisor.h"

namespace cw::crowd {

// Processes that fail together.
struct Victims {
  std::vector<std::string> nodes;  // Real ones.
  std::vector<size_t> parts;
};

// A crowd's processes: its real ledgers and gateways, and one for each part.
class Cluster {
 public:
  Cluster(const Shape& shape, node::DataFolder data) : shape_(shape), data_(std::move(data)) {}

  // The folder must have been set up from the shape's settings. It does not wait for the nodes.
  Status start();
  // An answer waits for the taps, so up to `at_once` batches are under way. Chains must get their ids in
  // order, so each is sent only once the one before `is_added`.
  Status add_chains(size_t at_once, const std::function<bool(ChainId)>& is_added);
  Result<pb::ClusterStatus> status() { return operator_->ask<pb::ClusterStatus>("GET", "status"); }
  // With the operator's token. It tries that gateway first.
  Result<std::unique_ptr<http::Client>> connect(size_t gateway) const;

  // A pause stands for a lost machine, which resets no connection.
  void pause(const Victims& victims);
  void kill(const Victims& victims);
  void restart(const Victims& victims);

  double real_cpu_seconds() const { return supervisor_->cpu_seconds(); }

 private:
  const Shape shape_;
  const node::DataFolder data_;
  std::unique_ptr<node::Supervisor> supervisor_;
  std::deque<node::Child> parts_;
  std::unique_ptr<cli::OperatorClient> operator_;
};

}  // namespace cw::crowd
