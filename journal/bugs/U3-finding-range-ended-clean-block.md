# U3: After a move, a finding's range may end in a block that the last owner vouched for.

Status: fixed
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A finding's range ended in a clean block in one simulated seed. Not traced. A reviewer asked for an entry; N1426 took only the other seed.

**Seen again** by a developer (a model), in seed 73100029959. The chain moved, and its exit lost its log just after.

**Cause.** A new owner plays the last blocks again, though their verdicts are saved. With the exit's log gone it doubted one that the last owner had called `intact`. A finding's range takes in the doubted blocks of its time, so it began there.

**Fix.** A block whose verdict is saved is in no range. A finding that may be about one is a stray, as it already was once the replay had passed that block.

**Cost.** Just after a move, a few more findings among copies are strays.

**Test.** `Simulations.U3_*`, whose seed failed without the fix. It is a pinned seed, so a change in the nodes' messages may stop it playing the bug.
The first seed, 9006004067, no longer plays, so that it had this cause is inferred from the same symptom.
