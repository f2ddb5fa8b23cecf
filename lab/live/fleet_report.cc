#include "lab/live/fleet_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>

namespace cw::lab {

FleetResult merge_reports(HostReports reports, const CausedFaults& faults) {
  constexpr size_t kWorstHosts = 5;
  assert(!reports.empty());
  Summary total;
  PortChanges port_changes;
  std::multimap<double, std::string> by_coverage;
  const auto lasted = [&](const std::string& host) {
    return reports.contains(host) && reports.at(host).zone != faults.cut_off_zone;
  };
  for (auto& [host, report] : reports) {
    Summary& summary = report.summary;
    for (Tally* tally : {&summary.local, &summary.spread, &summary.severed, &summary.flooding}) {
      for (std::string& example : tally->examples) example += fmt::format(" (seen on {})", host);
    }
    if (!std::ranges::all_of(report.spread_over, lasted)) std::swap(summary.spread, summary.severed);
    if (!lasted(host)) summary.add({.severed = std::exchange(summary.local, {})});
    total.add(summary);
    port_changes.add(report.port_changes);
    if (const Tally tally = summary.all(); tally.offered > 0)
      by_coverage.emplace(1.0 * tally.timely / tally.offered, host);
  }
  const HostReport& any = reports.begin()->second;
  std::vector<FaultSpan> spans = any.kills;
  spans.insert(spans.end(), faults.spans.begin(), faults.spans.end());
  std::ranges::sort(spans);

  const Tally all = total.all();
  nlohmann::ordered_json figures = figures_of(total);
  figures["hosts_missing"] = any.fleet_hosts - std::min(any.fleet_hosts, reports.size());
  figures["port_changes"] = {{"made", port_changes.made},
                             {"failed", port_changes.failed},
                             {"slowest_ms", port_changes.slowest / kMillisecond}};
  figures["outside_faults"] = figures_outside(spans, all);
  for (const FaultSpan& span : spans)
    figures["faults"][fmt::format("{}-{}", span.first, span.second)] = figures_after(span, all);
  figures["timeline"] = timeline_of(all);
  for (const auto& [coverage, host] : by_coverage) {
    if (figures["worst_hosts"].size() < kWorstHosts) figures["worst_hosts"][host] = coverage;
  }
  return {std::move(figures), total.right()};
}

}  // namespace cw::lab
