# H1206: Lists of incidents keep old counts and acknowledgements, and say that they are current.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Keep "Not yet acknowledged" open with all history, or from a link with `from=`. Another key acknowledges.
- **Expected.** The row leaves or is marked
- **Seen.** No change in two minutes, under "Current". A row's count stays old too. A row that has the keyboard's focus is not redrawn.
- **Cause.** web/incident_set.js reads again only for moving periods; `draw` in incident_list.js

**Test.** None yet.
