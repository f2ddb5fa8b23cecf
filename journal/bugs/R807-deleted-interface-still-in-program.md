# R807: An entry of a deleted interface is used again while a program may still read it.

Status: fixed
Class: SECURITY

**Found by.** Two models, by reading 0.7.0. Q25 and R807 are the two shortcuts that [N5302](N5302-frame-logged-for-another-point.md)'s fix took.

**Cause.** Linux gives a freed entry of a map to the next write at once. `PointMap` waited for running programs only within 0.1 s of freeing one, and not at all if its interface had gone. CPUs of virtual machines stand still for longer, and since Linux 6.14 deleting a veth waits for no program.

**Rule.** After any entry is freed, a whole grace period passes before the next write (`kernel/grace_period.h`). It comes from updating a map of maps, since `membarrier` is refused where CPUs are tickless.

**Cost.** The keeper waits when it has nothing else to do, so a new port is delayed only if it comes within some milliseconds of another's end.

**Test.** `PointMapTest.Q25_*` checks that every way of freeing an entry is followed by the wait, after any time. No test stalls a CPU inside a program.
