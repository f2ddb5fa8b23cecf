# N2611: If one of two taggers falls silent as the verifier restarts, its last packets are in no block and under no record, while the chain reads as complete.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e, first in a recorded run under faults.

**How it showed.** Promise 6, and networks.md: a silent tagger "has no verdict for its last 3 s of blocks until it is back or taken away; a stray covers that time".
The quieter of two taggers passes 10 packets. A second later it is cut off, and the verifiers restart. Once the chain is complete again, 6 to 10 of those packets lie before that tagger's first stray,
and have no verdict (11 runs of 11; the harness failed in a twelfth, with seven clusters on two cores). Without the restart a stray covers them all (2 runs of 2).
In the recorded run the verdict came when the tagger was back. With an earlier form of the script, 27175e74 did the same (1 run).

**Cause.** For a tagger that this owner has never read, `LostTime::write_off` does not reach back over the open blocks. `Judge::lost_log` begins the record at the last verdict, but by the other tagger's mark.

**Fix.** That record begins 3 s earlier, as it does when the owner saw the tagger fall silent.

**Test.** `AChange.N2611_*`. We did not run it without the fix. The tester's script passed on the real programs with the fix.
