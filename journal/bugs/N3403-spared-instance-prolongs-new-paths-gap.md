# N3403: If an instance's witness dies during a backlog and a new path follows, packets altered below that instance get no finding for some 25 s longer.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of f1f4fb41.

**How it showed.** Promise 4 lets a tap's trouble excuse only what it can explain. The last witness was cut off from 1 to 20 s. One of the firewall's two witnesses died at 15 s, and a `select` came at 18 s.
From 40 to 50 s, `fw>ids` altered 20 packets that had passed the dead witness's instance. None got a finding (3 runs of 3). With no cut all were told (2 runs).
It is a regression: 73ce32a2 told all (2 runs). In a longer run such packets read `settings_changed` until 54 s and were untold until 60 s. With 8ab716aa and 73ce32a2 they were told from 32 s on. None was vouched for.

**Cause.** For N3065 the old path waited 30 s for the missing instance, so the next path was begun that much later.
`Recovery::write_off` dates the start of a log that never came by the time of that call, and `start_anew` gives all before it the gap of a new path, which excuses more than a dead tap's does.

**Fix.** Once the path has changed, no missing instance gets that wait, on either path, until all have answered.

**Cost.** N3065 is back in full across a change of path.

**Test.** `Instances.N3403_*`. We saw it fail without the fix, in a first form whose firewall could drop. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the deleted script's cut, death and change at the same times, and demands the finding.
