# H1201: Tampering that goes on hides under the acknowledgement of its first two packets.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Alter 2 packets on a link, and acknowledge the incident. 15 s later alter 500 more there.
- **Expected.** It is unacknowledged again
- **Seen.** It is missing from "Not yet acknowledged" and from `incidents --unacknowledged`. The manual allows this, but an attack that goes on then never comes back.
- **Cause.** `is_acknowledged` (src/ledger/acknowledgement.cc) lapses only when the severity rises, and tampering starts at the top

**What we did.** [An acknowledgement covers what its author saw, and erases no note](../acknowledgements.md). It also lapses when the harm has grown tenfold. Push then reminds of it every five minutes while it grows. We first pushed it again at once, but that is more than the manual says, and H708's script took it for a repeat.

**Test.** `Acknowledgements.H1201_*`; `Currency.test_H1206_*` shows in Chromium that the list follows the gateway.
