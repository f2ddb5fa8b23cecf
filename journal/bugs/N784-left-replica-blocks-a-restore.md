# N784: a restore waits for a drained machine that was not restored

Status: fixed

A restore now founds a new incarnation ([incarnations.md](../incarnations.md)), and `tests/bugs/operator/restore_with_newer_member.py` passes. What follows is about the design before that.

**Found by.** A developer (a model). It is the price of [N780](N780-restored-old-members-beat-running-majority.md)'s fix, and brings back
[N623](N623-leaving-replica-blocks-a-restore.md) and the second form of [N188](N188-restore-with-a-newer-member.md).

**How it showed.** A node is drained after a backup. Every ledger machine but that one is restored. The groups that it left elect no leader. Nothing is lost.
`restore --in-place` can meet it on all machines, if the drained one's copy is from after the move and the others' from before.

**Cause.** The backup's list needs that node's vote, and it refuses a log that is older than the one it had.

**Fix.** None. Letting it vote was tried twice, and lost data both times. One rule is left to try: it votes once so many of its later list have said that they are restored that
the rest are no majority. It must then keep that list when it erases its copy, and the list may have changed again, so that rule is not yet shown to be safe.
The operator can restore that machine too, or write it off for a moment, as the manual says.

**Test.** `Schedule.Open_N784_AReplicaThatHasLeftDoesNotBlockARestore`, and on the real programs
`tests/bugs/operator/restore_with_newer_member.py --left --no-way-out`. The ways out are in `Schedule.ARestoreGoesOnOnceTheReplicaThatLeftIsRestoredToo` and
`tests/bugs/operator/restore_with_newer_member.py --left`.

**Cost.** None yet.
