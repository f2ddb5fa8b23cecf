#pragma once

#include <optional>
#include <set>

#include "lab/live/summary.h"

namespace cw::lab {

struct PortChanges {
  uint64_t made = 0;
  uint64_t failed = 0;  // The cluster refused them, or a tap did not confirm them in time.
  Nanos slowest = 0;    // Of those that were made.

  void add(const PortChanges& more) {
    *this = {made + more.made, failed + more.failed, std::max(slowest, more.slowest)};
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PortChanges, made, failed, slowest)

// What one host of a fleet writes.
struct HostReport {
  std::string host;
  size_t fleet_hosts = 0;
  size_t zone = 0;
  std::set<std::string> spread_over;  // The hosts of the taps of its spread chains.
  std::vector<FaultSpan> kills;       // All that were planned, on any host.
  Summary summary;
  PortChanges port_changes;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostReport, host, fleet_hosts, zone, spread_over, kills, summary,
                                   port_changes)

using HostReports = std::map<std::string, HostReport>;  // By host.

// What the experimenter did to the fleet, beside its planned kills.
struct CausedFaults {
  std::optional<size_t> cut_off_zone;
  std::vector<FaultSpan> spans;
};

struct FleetResult {
  nlohmann::ordered_json figures;
  bool right = false;  // As Summary::right().
};

// There must be a report. A host without one counts as lost.
FleetResult merge_reports(HostReports reports, const CausedFaults& faults);

}  // namespace cw::lab
