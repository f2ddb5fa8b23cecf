# N1422: a new owner vouched for a lost packet, in a run that the last owner had failed to recover

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in the simulator: seed 1059185357003377.

**Cause.** The taps no longer answered the old owner's questions, so its core got stand-ins for a run of the tagger's, whose doubts go to the pool. Only their wrong counts kept that run's other blocks from being vouched for.
The new owner recovered the run, so the counts were right, but did not give it to the saved core again.

**Fix.** A checkpoint makes all open blocks up to the last lost run `no_evidence`.

**Test.** `Judging.N1422_*`. The pinned seeds no longer played the bug ([K106](K106-samples-pass.md)).
