# N6451: After `upgrade finish`, a server of the old release is told that it has joined

Status: fixed
Class: OTHER

**Found by.** A tester (a model), following the runbook. A provider's image of a server may well lag behind its cluster.

**Cause.** The join's answer did not name the cluster's edition. So `join` and `upgrade check` exited 0, no node of the server could connect, and `status` said `healthy` without listing them.

**Rule.** `join` fails with the cause if its program lacks the cluster's edition. The same token and folder work once the release is installed.

**Test.** `tests/bugs/kernel/rollout_meets_faults.py --old-joins`, which failed without the fix.
