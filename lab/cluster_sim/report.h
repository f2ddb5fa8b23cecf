#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"

namespace cw::cluster_sim {

// What one seed did and found.
struct Report {
  std::vector<std::string> violations;
  std::set<std::string> kinds;             // Of those that the verdicts show.
  std::vector<std::string> story;          // The faults, with their times.
  std::vector<std::string> verdicts;       // Only if asked for.
  std::map<std::string, uint64_t> counts;  // Of faults, packets, verdicts and so on.
  Nanos recovery = 0;                      // From the last fault's end until every reader was current.
  uint64_t fingerprint = 0;                // Of every line that a reader got, and when.

  template <typename... Args>
  void violate(fmt::format_string<Args...> format, Args&&... args) {
    violations.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  bool operator==(const Report&) const = default;
};

}  // namespace cw::cluster_sim
