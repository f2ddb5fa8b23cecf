#pragma once

#include <sys/types.h>

#include "lab/live/summary.h"
#include "node/settings.h"

namespace cw::lab {

// Adds up what nodes use, from the kernel's accounts and from their metrics. A process that dies is charged
// up to the last sample, so sample often.
class CostMeter {
 public:
  // What is sampled before begin() only sets the baseline.
  void sample_cpu(const node::NodeSettings& node, pid_t pid);
  void sample_bytes(const node::NodeSettings& node, pid_t pid);
  void begin();
  Costs end() const;

 private:
  // Adds the rise of a process's counter to `total`.
  void advance(pid_t pid, const std::string& counter, double value, double& total);

  std::map<std::pair<pid_t, std::string>, double> counters_;
  Costs costs_;
};

}  // namespace cw::lab
