# N785: restoring all of a backup's members overrules later members that still run

Status: open

**Found by.** A developer (a model), in working out how far [N780](N780-restored-old-members-beat-running-majority.md)'s fix reaches. It is older than that fix.

**How it showed.** Most of a group's members are replaced after a backup. All the machines that the backup lists are then restored, while the later members run, against step 1 of the manual.
The restored ones elect a leader and declare a restore. On the real programs, with the tester's script for N780 changed to restore all three, and the old machines cut off from the new
for the first 4 s, a later tenant and chain were gone in 3 of 3 runs, and `status` said `healthy`.

**Cause.** No replica on the candidate's list knows of the later members. It is the same if one is not restored, but was emptied, written off, or never got past the backup.

**Fix.** None was built. No voting rule can mend it: with their disks lost and the later members cut off, those machines hold and hear just what they would after the loss of the whole cluster,
where the restore must go on. Two things could narrow it. `restore` could ask the members that the old store or the node's cache lists, and refuse while they have a leader.
And a member that is not recovering could refuse to give up its copy, which keeps the data but leaves two clusters.

**Test.** `Schedule.Open_N785_AWholeRestoredOldListDoesNotOverruleARunningMajority`.

**Cost.** None yet.
