# N785: restoring all of a backup's members overrules later members that still run

Status: fixed

A restore now founds a new incarnation ([incarnations.md](../incarnations.md)), and `tests/bugs/operator/restore_overrules_running_members.py` passes. What follows is about the design before that.

**Found by.** A developer (a model), in working out how far [N780](N780-restored-old-members-beat-running-majority.md)'s fix reaches. It is older than that fix.

**How it showed.** Most of a group's members are replaced after a backup. All the machines that the backup lists are then restored, while the later members run, against step 1 of the manual.
The restored ones elect a leader and declare a restore. On the real programs, with the tester's script for N780 changed to restore all three, and the old machines cut off from the new
for the first 4 s, a later tenant and chain were gone in 3 of 3 runs, and `status` said `healthy`.

**Cause.** No replica on the candidate's list knows of the later members. It is the same if one is not restored, but was emptied, written off, or never got past the backup.

**Narrowed.** `restore` now refuses where it can find later members that run, or remembers some that may ([N831](N831-restore-does-not-look-for-running-members.md)). What is left:

- None of the old machines can find or remembers a later majority. They have lost their disks, or all left early, or only a verdict group moved and group 0 is out of reach.
- A firewall rejects their connections to the later members, which looks like a stopped node.
- The old machines are emptied or written off, and the command is not run on them.

**Why no fix is possible.** Take two histories. In one the whole cluster is lost, and the backup is restored on new disks at its addresses. In the other the group has moved, the old machines
are emptied and restored, and no message from a later node reaches them. Those machines hold the same bytes and hear the same messages in both, for as long as the cut lasts.
The first must end with a leader that takes writes, so the second does too. Two histories then have acknowledged writes, and only one can go on.

**Tried.** A replica that is not recovering kept its copy when a leader contradicted it. That was built, run on the real programs, and dropped:

| Case | With that rule | Without |
|---|---|---|
| Emptied old machines are restored while all three later ones are paused | The later ones keep their copies and their leader. The gateway has gone over to the restored cluster, and no longer knows the later tenant. | The same, in 3 of 3 runs |
| One member is paused and written off during a wanted restore, and returns | Its group stayed short of a replica, in 2 of 2 runs | It is refilled, as the manual says |

So it gave readers nothing back, and broke a restore that works. It could keep a copy that is now replaced, where the two lists overlap; but a restart makes that replica a recovering one, which gives the copy up anyway.

**Test.** `Schedule.Open_N785_AWholeRestoredOldListDoesNotOverruleARunningMajority`, and on the real programs `tests/bugs/operator/restore_overrules_running_members.py --emptied`.

**Cost.** See N831.
