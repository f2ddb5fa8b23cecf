# N155: if the entry was captured before a checksum offload, a link could zero a checksum, and the block was clean

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its script was lost with its machine, so the test was written from its report.

**How it showed.** A TCP or IPv4 checksum of 0 in one packet, with exit code 0. With `--function` it was a regression of N60's fix; without, `9bb1a7a` had it too.

**Cause.** A checksum that was unfinished in both captures counted as untouched. But "unfinished" has three forms, and a card between the captures should have finished it.

**Fix.** Each form (the pseudo-header's sum, that sum without the length, and zero) is a habit of its own. A checksum that stays unfinished is judged like any other if the counts show a card between the two captures. The first idea was to judge it by the later capture's habit alone. That accuses the few packets that a firewall leaves of a host, so the counts must show that right checksums were gained as well as unfinished ones lost.

**Test.** In `Accounting`: `AnOffloadAtTheEntryHidesNoZeroedChecksum`, `AnOffloadAtTheEntryHidesNoZeroedHeaderChecksum` and `AnOffloadAtTheExitExplainsOnlyItsOwnFiller`, which shows the same mistake with a finished entry. `AFirewallThatBlocksMostOffloadedPacketsLeavesTheRestUnaccused` guards against the first idea.

**Cost.** Four more counts for each sender. Hosts of different systems behind one link address can be `not_captured`.
