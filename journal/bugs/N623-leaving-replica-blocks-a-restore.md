# N623: after a restore, a group could elect no leader if a just-drained machine was not restored

Status: fixed

A restore now founds a new incarnation ([incarnations.md](../incarnations.md)), and `tests/bugs/operator/restore_with_newer_member.py` passes. What follows is about the design before that.

**Found by.** CI. The script of [N188](N188-restore-with-a-newer-member.md) failed by chance, with `--left`.

**How it showed.** A group stayed without a leader in 3 of 49 runs. Half of the runs were of `c110a1d`, which has it too.

**Cause.** Inferred from the code and the fix, not from a trace. The drained node was stopped after it had left the group, and before it had erased its copy. That copy is the newest, so it refused
every restored candidate, whose list needs its vote. And it could not win itself.

**The fix that was undone.** Toward a restored candidate, a replica that is no voter in its own log votes as if it had erased its copy, with a blank vote. At first that vote
always counted, which lost data ([N650](N650-left-replicas-elect-one-restored-disk.md)).

**Test.** `Schedule.Open_N784_AReplicaThatHasLeftDoesNotBlockARestore`, which is expected to fail. Its first case is this bug, and bore the inferred cause out.

**Since then.** The fix lost data again in [N780](N780-restored-old-members-beat-running-majority.md), and was undone.
