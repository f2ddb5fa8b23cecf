# N1520: on a starved machine, a record's late time may accuse honest traffic

Status: open
Class: WRONG

**Found by.** A developer (a model), on the real programs at a load of 100. Honest traffic before two exits read as `drop` and `inject` in 2 of 2 runs.

**Cause.** Inferred, not shown. The kernel program reads the clock after it has reserved its record, and the tap then raises later records' times to match. So a packet can seem to enter a link after it left it.

**What was tried.** `Recovery::sight` now widens the times beside a fork, and 4 runs since were right. If the cause is as we think, a plain chain's fetched runs are exposed too, and so are forks near a gap, a handoff or a new key. The mend belongs in the tap.

**Test.** None, since it has not been repeated.
