# U49: fleet merge --cut-off-zone overstates held packets and bytes by half.

Status: fixed
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

`fleet merge --cut-off-zone` overstates held packets and bytes by half.

**How to see it.** no test

**Fix.** It came with the work of f0fae264. `merge_reports` (`lab/live/fleet_report.cc`) keeps the cut-off zone's packets, and costs are shared over all zones.

**Test.** `FleetReport.CostsAreSharedByTheChainsOfACutOffZoneToo`. It asks for a held share of 0.3, where the old rule gives 0.45. We closed this entry from reading both.
