# V204: A tap that had left a chain, and was then shut down, hid the deeds of a verifier's whole later outage

Status: fixed
Class: CLEAN

**Found by.** An outside tester (a model), on 144d76e4: 81 of 111 deeds got no finding (not our own run).

**Cause.** A leaver that does not answer is written off until it was surely no longer listed. That was the time at which this verifier heard of it, which for a new owner is its takeover.

**Fix.** [A change is dated by the cluster](../dating-changes.md). The leaver excuses nothing from 1 s after the time by which group 0's replica had the change (`Change::in_effect_by`). The count uses the same time, and so does the gap for an instance that cannot be read at all.

If that replica has restarted since, no steady clock has the date, and the verifier's own hearing stands. That is [N2880](N2880-restarted-replica-cannot-date-a-change.md)'s case.

**Test.** `*AStandbyInAnOutage.V204_*`, for a tagger, a witness and an exit, and `tests/bugs/changes/former_instance_hides_later_deeds.py`.
The script passes too. CI runs only the simulated test.
