# N2642: `node drain` calls a tap safe to stop while no verifier has read its log, so earlier drops get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** operations.md: the drain "exits 0 once the node is safe to stop". chains.md: a new path costs only the drops of its last 3 s, however far behind the verifier is.
With the verifiers away, a link dropped about 60 packets. 7 s later the chain was moved off its exit, and the drain said "exit is safe to stop". The exit was stopped and the verifiers started. No drop was told, and that time read `tap_blind`.
It showed in 6 of 6 runs, and in 1 of 1 with a tagger. With the former exit left running, 64 and 54 drops were told.

**Cause.** Only read. `drain_tap` looks only at the present chains of the tap. It does not look at `Work::left`, the chains whose earlier settings still name it and whose verifier has not caught up.

**What closed it.** A tap is not safe while any chain's earlier settings name it.

**Test.** `Drain.N2642_*`. We saw it fail without the fix. The tester's script passes.
