# V1309: Links in the overview's incident list lose their time

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: With "the last 5 minutes", copy an incident row's link from the overview, and open it 6 minutes later.
Expected: That time.
Got: "No packets in the last 5 minutes". `incidentRow` passes no `harmed`.

**Test.** None in this repository fails for it yet.
