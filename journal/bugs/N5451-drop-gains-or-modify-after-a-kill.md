# N5451: After a kill on an overloaded machine, a `drop` may gain `or modify`, so `bench failover` exits 1.

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), in [the runs of a failover's phases](../where-a-failover-goes.md).

**How it showed.** With `--flows 250000 --rate 500000 --seconds 14 --disturb-after 7`, at a load of over 100, one drop at `ids>dpi` read "drop or modify" in both kills of a recording. Two recordings of about twenty had it.
Its place, connection and count were right. Both runs had a trial change in `WorkTurns`, which only moves work between threads.

**Cause.** Not traced. It looks like the first row of [N1564](N1564-handoff-changes-findings.md). That both kills agreed suggests that the recording decides it, and not the moment.

**Test.** None.
