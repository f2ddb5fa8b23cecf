# V713: With the taps of 33 of a chain's servers dead, nobody is paged.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** 30 s made thousands of `info` incidents, and 30 injections 28 critical ones.

**Cause.** Past 64 open incidents the oldest was closed, so each of 66 causes was closed before its next stray.

**Fix.** The limit closes only incidents that have ended. Further places share their stage's incident, and past 128 one for all. Findings and lost coverage have a limit each. It takes edition 6.

**Cost.** A head may hold about four times as many open incidents. A folded incident of lost coverage does not name its instances; its verdicts do.

**Test.** `ManyTaps.V713_*`. `tests/bugs/reports/many_servers_down_pages_nobody.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
