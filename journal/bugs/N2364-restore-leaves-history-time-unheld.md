# N2364: After a restore, setting the time of one tenant erases its incidents by a time for history that was withdrawn since the backup.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** runbooks.md: "Set each retention time again. Until then it erases nothing." backup.md says that the time for history comes back into force with that of the cluster.
The cluster kept verdicts for good, which is the default, and `status` named only the time of the tenant as held. Once that was set again, a tampering incident was erased by the old time for history.
The output of `restore` does advise setting history first. It showed in 2 of 2 runs. The control, with a time for the cluster, passed once. It is what is left of H1112.

**Cause.** Only read. `reincarnate` holds the history only through `retention_held`, which it sets only if the cluster has a time of its own.

**What closed it.** The time for history is held by a flag of its own, which only setting that time clears. Holding it with the cluster's time would still have brought the old value back at the first `retention`. It costs one more command after a restore.

**Test.** `Incarnations.N2364_*`. We saw it fail without the fix. The tester's script passes.
