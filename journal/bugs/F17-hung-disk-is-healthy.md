# F17: a node whose fsync hung counted as healthy, and `node drain` called another safe to stop

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** With one of three disks hung, the drained node was stopped and verdicts were no longer saved. With five, a leader offered
its place to the hung node again and again.

**Cause.** Heartbeats are answered without the disk, and health asked for nothing else.

**Fix.** A member is healthy only if it has synced an entry of the leader's term, and has not owed a sync for 3 s. `/healthz` fails on the
node itself. My first try had only the 3 s. The script still failed: the drain hands the group over, and the new leader had not yet counted
to three. An idle group 0 syncs nothing, so its leader logs an empty entry every 5 s.

**Test.** `HostTest.AMemberWhoseSyncHangsIsNotHealthy` and `ANewLeaderDoesNotTakeAHungMemberForHealthy`. The tester's script passes, also
with `--hand-over`.

The empty entries shifted the simulator's dice, and `Simulations.NoticeVerdictsShownBeforeTheyWereSaved` then failed for a seed: by chance
the planted lying disks kept enough of what they had not saved. They now keep none of it.

**Cost.** A disk that takes over 3 s for a sync makes `status` say degraded. Each member of group 0 syncs once in 5 s when idle.
