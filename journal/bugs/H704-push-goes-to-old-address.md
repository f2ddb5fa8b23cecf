# H704: After a receiver's name moves to a new address, the next incident goes to the old address and never reaches the new one.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: "Each incident arrives at least once".
- **What happens:** the receiver's name moves. 70 s later the next incident goes to the old server, which still answers, and the new one never gets it. By the code there is no time limit.
- **Cause:** `Courier::deliver` uses `Names::find` (net/names.cc), which answers with the last look-up's result and looks up only for the next time.
- **Runs:** 2 of 2. Control passed. **Proposed fix:** for push, wait for a new look-up unless the last is a few seconds old.

**What we did.** Push waits for a look-up unless the last answer is under 10 s old, and a failed one fails the delivery. Nodes' own connections still take any earlier answer, since they check their peer and try again. We first waited for every batch, which N2383 showed to be too slow.

**Test.** `NamesTest.H704_*`. The script that first showed it passes.
