# H1201: Tampering that goes on hides under the acknowledgement of its first two packets.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Alter 2 packets on a link, and acknowledge the incident. 15 s later alter 500 more there.
- **Expected.** It is unacknowledged again
- **Seen.** It is missing from "Not yet acknowledged" and from `incidents --unacknowledged`. The manual allows this, but an attack that goes on then never comes back.
- **Cause.** `is_acknowledged` (src/ledger/acknowledgement.cc) lapses only when the severity rises, and tampering starts at the top

**Test.** None yet.
