# N2005: If an inline chain is removed while a witness is paused, its exit discards the waiting packets and the honest link is accused of dropping them.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** Promise 4: ChainWitness's own losses never read as tampering. An inline witness is paused for 20 s with 100 packets in its socket, and the chain is removed meanwhile. The last link hands all 100 to the exit,
which delivers none. Each is a `drop at f1>exit`. It showed in 3 runs of 3. Without the removal all are delivered, and there is no finding (1 run).

**Cause.** The chain is shut a fixed time after its removal, whatever a stalled tap still holds. `Tap::set_chain` then calls `stop_admitting` at an inline tap, and adds no lapse.
So the exit's log goes on saying that it is complete, while it discards the chain's packets as of an unknown VNI.

**Fix.** Every tap below the tagger that stops taking a removed chain's packets says so with a lapse. Those packets are still discarded, and their blocks are of unknown contents.

**Test.** `AWitness.N2005_*`. We did not run it without the fix. The tester's script passed on the real programs with the fix.
