# R810: A slow witness that hears that it has left throws its ring away.

Status: fixed
Class: CLEAN

**Found by.** A model that read 0.7.0. Another showed it on the real programs: a witness was paused with a full ring, taken off its chain, and resumed on a starved machine. 20 drops went untold.

**Cause.** Before a change of settings the pump read its ring for 50 ms of wall time at most, as it does for a pull. The chain's slots were then closed, and the rest of its records skipped.

**Fix.** A change that may end a log reads the ring up to the moment of that change, however long it takes. A new chain or a port's change still waits only 50 ms.
To keep the slots open instead, as was proposed, would need a log that takes packets after its end.

**Cost.** Pulls wait while it catches up, for at most one ring's worth of work. Inline chains have their turns meanwhile.

**Test.** `WatchedPumpTest.R810_*`, and the tester's script, which is not in the tree.
