# N623: after a restore, a group could elect no leader if a just-drained machine was not restored

Status: fixed

**Found by.** CI. The script of [N188](N188-restore-with-a-newer-member.md) failed by chance, with `--left`.

**How it showed.** A group stayed without a leader in 3 of 49 runs. Half of the runs were of `c110a1d`, which has it too.

**Cause.** Inferred from the code and the fix, not from a trace. The drained node was stopped after it had left the group, and before it had erased its copy. That copy is the newest, so it refused
every restored candidate, whose list needs its vote. And it could not win itself.

**Fix.** Toward a restored candidate, a replica that is no voter in its own log votes as if it had erased its copy, with a blank vote. At first that vote
always counted, which lost data ([N650](N650-left-replicas-elect-one-restored-disk.md)).

**Test.** A scripted schedule, which also bore the inferred cause out. `tests/bugs/operator/restore_with_newer_member.py --left`
shows it only by chance.

**Cost.** What only that copy holds is lost in the restore, as it would be a moment later.

**Since then.** The fix lost data again in [N780](N780-restored-old-members-beat-running-majority.md), and was undone. The wait is open as [N784](N784-left-replica-blocks-a-restore.md), which has taken over the test.
