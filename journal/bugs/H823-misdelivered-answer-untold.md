# H823: In capture files, a NAT that hands a UDP answer to the wrong host no longer gets a finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

witness-guide.md: "A connection must be translated in one way throughout, and its answers in the opposite way." A NAT hands one UDP answer to another host. No other packet has its payload, yet it is only `not_captured`.
The live system gives a finding, as files do for TCP. captures.md excuses "datagrams that differ only in their ends", and U11 is about those; here the entry has no two such. Cause (likely): `pass_unknown` calls `doubt_lookalikes`, which
makes the frame one family with its own original, so the count balances. Fix: do that only if the entry has several packets with those contents.

**Test.** `tests/finds/field/misdelivered_answer_untold.py`, which is expected to fail.
