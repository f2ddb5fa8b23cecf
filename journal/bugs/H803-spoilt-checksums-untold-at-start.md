# H803: In a chain's first 33 s, a function that may drop can turn good checksums bad with no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** Five seconds into a chain, a function with `may_drop` spoilt 200 IP checksums. There was no finding: 200 read `late_or_injected`, and 200 `tap_blind` with no tap blind. At 40 s they were 200 `modify`.

**Cause.** An exit that was the harmed form of a packet inside got the excuse of a forgotten packet.

**Fix.** It gets none. An honest function would now be accused only if it held a spoilt twin from before the chain began for over 3 s, and let it go while it held the healthy one.

**Test.** `Excuses.H803_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
