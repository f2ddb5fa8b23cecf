#pragma once

#include "lab/live/plan.h"
#include "os/temp_folder.h"
#include "setup/supervisor.h"

namespace cw::lab {

// A plan's ledgers, gateways and verifiers as processes, without its taps. It runs on a copy of the plan's
// data folder, so every one begins with the same keys and an empty ledger.
class TaplessCluster {
 public:
  static Result<std::unique_ptr<TaplessCluster>> start(const Plan& plan);

  node::Supervisor& supervisor() { return *supervisor_; }

  // Every chain's settings, key and all, by name. It gets them as the taggers would.
  Result<std::map<std::string, pb::Chain>> chains() const;

  // Leaves all the chains with the first `verifiers`, and the others free to take some.
  Status gather_chains(size_t verifiers) const;

  // Each chain's verdict group, by name.
  Result<std::map<std::string, uint32_t>> groups() const;

  // The node that leads the verdict group with the most chains.
  Result<std::string> busiest_leader() const;

  Status drain(const std::string& node) const { return operate(node, "drain"); }

  // A node's metrics, each summed over its labels. There are none unless it answers.
  std::map<std::string, double> metrics(const std::string& node) const;
  std::optional<double> metric(const std::string& node, const std::string& name) const;

  // What the processes that are now running have used, by role.
  std::map<std::string, double> cpu_seconds() const;

 private:
  explicit TaplessCluster(const Plan& plan) : plan_(plan) {}

  template <typename Answer>
  Result<Answer> ask(const char* method, const std::string& path) const;
  Status operate(const std::string& node, const std::string& action) const;

  const Plan& plan_;
  io::TempFolder folder_;
  std::unique_ptr<node::Supervisor> supervisor_;
};

}  // namespace cw::lab
