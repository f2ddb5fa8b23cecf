# N685: without `--entry`, an honest firewall is accused of a reroute 3 s before it blocks a copy

Status: fixed

**Found by.** A developer (a model), with a tester's random chains on the real programs, while fixing N682.

**How it showed.** One chain in about 4,000, in about one of 15 runs of `tag`. Every capture kept time and all counts agreed. The finding was on the last
keepalive before a pause of 3.2 s. It went away if the copies after the pause were not blocked, or those a few seconds before it.

**Cause.** The verifier paired the copies wrongly; which step did so was not found. `CopyGate` asks the counts to bear out a finding only near a guess,
and took a blocked copy for a guess only within 0.4 s of it.

**Fix.** A blocked copy is a guess for the 3 s before that too, and verdicts wait 0.4 s more of the capture for it. The saved files that showed it now
give no finding.

**Test.** `CopyGate.AFindingAStallBeforeABlockedCopyNeedsTheCounts`. It gives the gate the false finding itself: the capture could not be cut below 4,900 of
its 5,778 packets, and 50 others like it did not show the bug.

**Cost.** In those 3 s, a true finding that no count or late packet bears out becomes `identical_copies`.
