# V513: A backup that runs across `upgrade finish` restores as the old edition. `upgrade check` passes, and each ledger node that is rolled back then cannot start

Status: open
Class: CRASH

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Promise.** runbooks.md: until the finish "any server can go back", and `upgrade check` says whether a program can run a machine's nodes.

**Cause.** A backup copies group 0 first. `reincarnate` (control/incarnation.cc) takes the cluster's edition from that copy alone, while a verdict group's copy has the later one. `check_stored_editions` reads only caches.
The ledger nodes exit with "a group of verdicts is of edition 1005". The script rolls every machine back, and so stops the cluster; an operator who waits for `healthy` after each would stop at the first. Installing the new release again mended it.

**Fix.** Let `restore` take the greatest edition of all the groups, or have `backup` begin again when the edition has changed.

**Test.** None in this repository fails for it yet.
