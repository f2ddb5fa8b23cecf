# N188: If a replica had moved since the backup, and one ledger machine was not restored, groups elected no leader

Status: fixed

A restore now founds a new incarnation ([incarnations.md](../incarnations.md)), and `tests/bugs/operator/restore_with_newer_member.py` passes. What follows is about the design before that.

**Found by.** A tester (a model), on the real programs. It is new since 9bb1a7a. I found the second form in trying the other choices of machine.

**How it showed.** Seven ledger nodes, and a drain after the backup. All were stopped, all but one were restored, and all were started. If that one had stayed in the moved group, `status` said
`STUCK`, with no leader in groups 1 and 2. If it was the one that the replicas had left, group 0 had no leader either. The tester's random run was still stuck after 35 s.

**Cause.** After a restart a candidate needs every voter of its own list. A member that kept its store has the newest log, so only it can win, and its list has the newcomer. The restore gave
that node no replica, and restored group 0 did not list it. In the second form the backup's list needs the node that left. That node remembers where its log ended, and refused every older candidate.

**Fix.** While a restored group 0 has yet to hear from a group, a ledger node that is asked for a vote in it makes a blank replica. It leaves again if the winner does not list it. That mends the first form.
For the second, a candidate with the mark of a restore was compared only with the copy that a voter had, and not with one that it had erased.

I first thought of a blank replica of every unheard group on every ledger node. A group whose disks are all lost would then keep them all unhealthy.

If most of the newer list joined after the backup, they are too many blank votes, and the group waits until the last machine is restored too. The manual says so.

**Test.** `tests/bugs/operator/restore_with_newer_member.py`, which is the tester's script with the other two choices of machine. `--joined` passed before the fix too.
`--left --no-way-out` shows the second form, and is expected to fail.

**Cost.** None that remains.

**Since then.** The vote of a node that has erased its copy could lose data ([N780](N780-restored-old-members-beat-running-majority.md)), and was taken back.
