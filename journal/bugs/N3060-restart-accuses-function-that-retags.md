# N3060: If a function moves frames out of the VLAN that it selects, a restart of its witness reads as injections.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** Untouched traffic must get no finding. A function with `select = ["vlan 10"]` and `retag` moved ten frames a second to VLAN 20, and its witness was down for 3 s.
There were 34 and 33 findings of `inject` (2 runs). There was none without the restart, or with both VLANs selected (1 run each). 518afbab, which needs no `retag`, does not have it (1 run).

**Cause.** Only read. Since N2804's fix, `steer` takes a function for a sender only of what it gets, unless `Rules::may_make`. That leaves out `retag`, though a new tag changes a packet's marks.

**Test.** `tests/bugs/history/restart_accuses_function_that_retags.py`, which is expected to fail.

**Fix.** A function with `retag` counts as one that may let out a packet which it did not get. So [N3063](N3063-dead-witness-with-permission-excuses-all.md) holds for it too. The script is now marked as fixed.
