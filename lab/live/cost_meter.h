#pragma once

#include <sys/types.h>

#include "lab/live/summary.h"
#include "os/udp.h"
#include "setup/settings.h"

namespace cw::lab {

// By name and labels, as the node writes them. Empty if it does not answer.
std::map<std::string, double> read_metrics(const node::NodeSettings& node);

// While the descriptor is open, the kernel times every run of every program. It is negative without the
// privilege.
io::Descriptor time_kernel_programs();

// Adds up what nodes use, from the kernel's accounts and from their metrics. A process that dies is charged
// up to the last sample, so sample often.
class CostMeter {
 public:
  // `station_cpu` tells the seconds that the stations' threads have used.
  explicit CostMeter(std::function<double()> station_cpu = [] { return 0.0; })
      : station_cpu_(std::move(station_cpu)) {}

  // What is sampled before begin() only sets the baseline.
  void sample_machine();
  void sample_cpu(const node::NodeSettings& node, pid_t pid);
  void sample_programs(const node::NodeSettings& node, pid_t pid);  // Those that it has in the kernel.
  void sample_counters(const node::NodeSettings& node, pid_t pid);
  void sample_accounts(const node::NodeSettings& node, pid_t pid);
  void sample_files(const node::NodeSettings& node, pid_t pid);
  void begin();
  void end_second() { ++second_; }
  Costs end() const;

 private:
  struct NodeUse {
    std::string role;  // Or "controller", for a ledger node with a replica of group 0.
    double cpu_seconds = 0;
    uint64_t most_files = 0;
  };

  // How much a process's counter has risen since its last sample.
  double rise(pid_t pid, const std::string& counter, double value);
  NodeUse& use_of(const node::NodeSettings& node);

  std::function<double()> station_cpu_;
  std::map<std::pair<pid_t, std::string>, double> counters_;
  std::map<std::string, NodeUse> nodes_;
  Costs costs_;
  size_t second_ = 0;
};

}  // namespace cw::lab
