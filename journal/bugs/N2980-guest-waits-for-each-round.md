# N2980: A quiet chain with a backlog caught up little faster than time passed, so it stayed behind long after the fault

Status: fixed
Class: LATE

**Found by.** A tester (a model), in 3 of 4 runs of 20 chains under overlapping cuts, drains and changes. A developer (a model) saw it in 3 of 3.

**How it showed.** A chain that was 65 s behind when the last fault ended was current 25 s later in one run, and still 30 s behind after 31 s in another.
In the first, its verifier used 1 s of CPU in all. Readers were told.

**Cause.** A round whose MAC a neighbour carries waits 70 ms for that host's result, which comes to one poll. The wait began only when the round's turn came.
In a backlog no result comes if the host read that time under another verifier, or over 15 s before. So each round cost a poll.

**Wrong guesses.** Slow answers to questions, and an instance that was taken away. A log of each step showed the logs worked up to the present within moments, and only the verdicts creeping.

**Fix.** The rounds behind one that waits have their waits together. Each gives its host at most 3 s from when it was first found due.

**Cost.** A host that is more than 3 s slower than its guest in working off the same backlog leaves those blocks `intact`, where a slow guest could have had them clean.

**Test.** `Folding.N2980_AGuestWaitsForItsHostOnceForAWholeBacklog`. Without the fix the chain is 58.9 s behind, 9 s after a cut of 60 s.
In one rerun of the first case, every chain was current within 13 s of the last fault.
