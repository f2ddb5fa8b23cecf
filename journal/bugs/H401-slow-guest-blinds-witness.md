# H401: A function in a virtual machine that is slow to read a burst makes its witness call itself blind, so honest traffic is unverifiable and forged packets get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** Behind tap devices, a function that took 2 ms a packet made 2,800 packets `tap_blind`, and 14 forged ones got no finding.

**Cause.** A tap device counts a frame when its guest reads it. The audit compared only movement there, and saw the counter move while the program saw nothing.

**Fix.** A tap device's counter is exact, and totals are compared. It may be behind by as much as its ring holds ([auditing by totals](../auditing-by-totals.md)).

**Cost.** None.

**Test.** `GuestAuditTest.H401_*` and `BalanceTest.H401_*`.

**Ran.** The tester's script: all 14 were told, and health was ok.
