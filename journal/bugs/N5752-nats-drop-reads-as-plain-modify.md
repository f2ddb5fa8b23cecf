# N5752: A packet that a NAT drops may read `modify` with no other reading, if the NAT alters another connection's packet at that time.

Status: fixed
Class: WRONG

**Found by.** `tests/bugs/kernel/reloads_meet_faults.py`, six times among 2,899 deeds of one run, each while the verifier was away. It needs no reload. The place was right, and both blocks were `tampered`.

**Cause.** Across a NAT any missing packet fits any extra one, and they are paired by time. While nobody pulls, a run lasts 250 ms and all its packets have one time. The dropped packet then took another's altered form.

**Rule.** A `modify` whose two halves seem to be of different connections lists `drop` and `inject` under `or`.

**Test.** `Excuses.N5752_*`, seen to fail without the fix.
