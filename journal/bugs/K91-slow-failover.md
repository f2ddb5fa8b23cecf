# K91: after a verifier with 500,000 flows is killed, readers are behind for 5 to 7 s

Status: not a bug

**Found by.** The project's own documents admitted it.

**How it showed.** `bench failover --seconds 16 --disturb-after 6`. Readers are told.

**Cause.** The controller waits 1.4 s, and the heir then replays from the checkpoint.

**Fix.** Making the replay faster is speed work. The manual no longer says that verdicts stop for only about 2 s.

**Judgement,** by a reviewer (a model) that wrote none of the code. "A fault may cost time or coverage, never a right answer", and promise 6 wants 2 s only
"in steady state. Otherwise the reader is told that it is behind." No clause bounds a failover. The reader is told: its age counts from the last time that was
complete, whatever the heir is doing.

**Test.** `HeavyChain.ReadsAsBehindAfterAFailoverUntilItHasCaughtUp`, in the same setting as the test that it replaces.

**Cost.** None.
