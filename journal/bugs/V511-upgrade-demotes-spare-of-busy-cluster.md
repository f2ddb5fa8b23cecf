# V511: The upgrade demotes a dedicated spare in any cluster past 100,000 revisions that has removed a node, though it was never upgraded or restored

Status: open
Class: DOC

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 2 of 2 runs, and its control passed 2 of 2.

**Promise.** upgrading.md limits the loss of a spare to "a cluster that was ever upgraded or restored and has removed a node", and promises to list every change that may need a step.

**Cause.** `may_have_removed_taps_unmarked` (control/upgrade.cc) takes a revision of 100,000 or more for the leap of an earlier upgrade. Ordinary use gets there too: by reading, each chain costs at least two, and each saved push report one.
`status` stays `healthy`, with a warning. The chain of a dead verifier then waits.

**Fix.** Say "or has a revision of 100,000 or more in `status --json`" in the table, or drop the condition from it.

**Test.** None in this repository fails for it yet.
