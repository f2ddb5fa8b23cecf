#include "lab/live/fleet_report.h"

#include <gtest/gtest.h>

namespace cw::lab {
namespace {

// One host in each zone. Each held 30 of its 100 packets, and fed 12 bytes for each.
HostReports three_zones() {
  HostReports reports;
  for (const std::string host : {"a", "b", "c"}) {
    HostReport report{.host = host, .fleet_hosts = 3, .zone = reports.size(), .kills = {{10, 25}}};
    report.summary = {.hosts = 1, .host_seconds = 100, .local = {.offered = 100, .timely = 100}};
    report.summary.costs = {.cpu_seconds = {{"taps", 1}}, .feed_bytes = 1200, .held_packets = 30};
    reports[host] = report;
  }
  return reports;
}

TEST(FleetReport, CostsAreSharedByTheChainsOfACutOffZoneToo) {
  const auto figures = merge_reports(three_zones(), {.cut_off_zone = 1}).figures;
  EXPECT_EQ(figures["offered_pps"], 2);
  EXPECT_EQ(figures["held_share"], 0.3);
  EXPECT_EQ(figures["feed_bytes_per_packet"], 12);
}

TEST(FleetReport, EachFaultHasTheRecoveryOfTheChainsThatLostNoTap) {
  HostReports reports = three_zones();
  reports["a"].summary.local.add_behind(11'500 * kMillisecond, 13 * kSecond);
  reports["a"].summary.local.add_behind(26 * kSecond, 30 * kSecond);  // When the victim came back.
  reports["b"].summary.local.add_behind(52 * kSecond, 75 * kSecond);
  reports["c"].summary.local.add_behind(52 * kSecond, 57 * kSecond);
  const auto faults = merge_reports(reports, {1, {{50, 70}, {90, 90}}}).figures["faults"];
  EXPECT_EQ(faults["10-25"]["current_ms"], 3000);
  EXPECT_EQ(faults["10-25"]["behind_max_ms"], 4000);
  EXPECT_EQ(faults["50-70"]["current_ms"], 7000);
  EXPECT_EQ(faults["90-90"]["current_ms"], 0);
}

TEST(FleetReport, PortChangesAreAddedUp) {
  HostReports reports = three_zones();
  reports["a"].port_changes = {100, 1, 300 * kMillisecond};
  reports["b"].port_changes = {50, 2, 200 * kMillisecond};
  EXPECT_EQ(merge_reports(reports, {}).figures["port_changes"].dump(),
            R"({"made":150,"failed":3,"slowest_ms":300})");
}

TEST(FleetReport, AVerdictLostInACutOffZoneCounts) {
  HostReports reports = three_zones();
  reports.erase("c");
  reports["b"].summary.local.violation("verdict_lost", "", 2);
  reports["a"].summary.local.violation("false_clean", "");
  const auto [figures, right] = merge_reports(reports, {.cut_off_zone = 1});
  EXPECT_FALSE(right);
  EXPECT_EQ(figures["verdicts_lost"], 2);
  EXPECT_EQ(figures["wrong_verdicts"], 3);
  EXPECT_EQ(figures["hosts_missing"], 1);
}

}  // namespace
}  // namespace cw::lab
