# V1106: while a link is dead, one keepalive stops all of the chain's verdicts

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the programs of 144d76e4. Its figures below are not our own runs.

**How it showed.** After 150 s, 109 of 30,075 drops had been told.

**Cause.** A finding about one of several copies reached back to the birth of their class, which on a dead link is the outage's start. Until it had its range it held every round since then, and the next copy's finding always came first.

**Fix.** Three rules.

- While no copy has left, each is missing itself, and its finding begins with its own entry.
- A finding about copies that has no place after 3.2 s becomes a stray (`Attribution::try_to_settle`). So none holds verdicts for much longer than a dead link does anyway.
- A waiting stray with findings keeps the chain incomplete for 3 s before its end at most.

**Wrong guesses.** The first rule alone was the tester's trial. It cannot help a stream that was flowing when the link died, and a finding on the last link of three functions still reaches 18 s back. With the first two rules such a stream's blocks came in time,
but the list still read 8 s old: each waiting stray pinned the next.

**Cost.** On a dead link a keepalive's drop is often a stray, and its block reads `identical_copies`. A slow chain's list is up to 4.9 s old there, since its blocks wait for the last packet of their round.

**Test.** `DeadLink.V1106_*` and `HeavyHarm.V1106_*`. Without the fix the list was 30 s old in five of six stories. `tests/bugs/limits/dead_link_with_keepalive_is_never_told.py` told 4,345 of 5,012 drops after 25 s, which is all but the last 3.3 s.
