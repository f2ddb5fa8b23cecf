# H823: In capture files, a NAT that hands a UDP answer to the wrong host no longer gets a finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

witness-guide.md: "A connection must be translated in one way throughout, and its answers in the opposite way." A NAT hands one UDP answer to another host. No other packet has its payload, yet it is only `not_captured`.
The live system gives a finding, as files do for TCP. captures.md excuses "datagrams that differ only in their ends", and U11 is about those; here the entry has no two such. Cause (likely): `pass_unknown` calls `doubt_lookalikes`, which
makes the frame one family with its own original, so the count balances. Fix: do that only if the entry has several packets with those contents.

**Fix.** The cause is as read. An unknown frame joins a family only if two packets that differ have its contents. The finding is one `modify`, as live.

**Cost.** None.

**Test.** `Entering.H823_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.

**Since.** This caused [N2711](N2711-replayed-keepalive-counted-twice.md), which is fixed.
