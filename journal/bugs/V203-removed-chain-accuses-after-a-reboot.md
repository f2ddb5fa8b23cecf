# V203: If the edge server restarted just after `chain remove`, the removed chain accused its own teardown

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), on 144d76e4: 360 to 440 findings and a critical incident (not our own runs).

**Cause.** Only the tagger's `kRemoved` lapse had the time of the removal, and a restarted tagger dated that from its restart. The witnesses' logs were judged up to then.

**Fix.** [The cluster dates a removal](../dating-changes.md), as it does other changes: by its wall clock, within the bounds of a replica's steady clock. If a tagger's date is over 0.1 s later than those allow, the cluster's takes its place in the lapse. The core and the count read lapses in that one place.

**Cost.** Two fields of edition 6. A chain that is removed before `upgrade finish` has no such date.

**Test.** `InAnOutage.V203_*`, and `tests/bugs/changes/removed_chain_accuses_after_a_reboot.py`.
The script passes too. CI runs only the simulated test.
