# R803: Pauses of 1 ms break a reload's handover, and drops get no finding.

Status: fixed
Class: CLEAN

**Found by.** A model that reviewed 0.7.0, and showed it on the real programs. In its runs all 18 reloads lost their logs, and about 100 of 600 drops went untold.

**Cause.** With a timeout set, Linux ends a socket call with `EINTR` when its process is stopped and continued. `LocalSocket` took that for the peer's death.

**Fix.** Each of its calls is tried again. So is the predecessor's wait for the hooks to be replaced, which a second reload signal could end. No other socket of the product has a timeout.

**Test.** `LocalSocketTest.R803_*`. The reviewer's script passes, and is not in the tree.
