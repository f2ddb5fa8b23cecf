# N6602: a deposed leader whose clock had stood still gave streams ages that were too small

Status: fixed
Class: WRONG

**Found by.** A tester (a model). By its code, ee3e5331 has it in three polls of four; that was not run.

**How it showed.** In simulated time, a leader and a gateway were cut off from the rest, and the leader stood still for 5 s without its clock knowing. When it woke, a stream's age was 4.8 s too small.

**Cause.** Polls are not confirmed while the leader has heard a quorum lately, and it counts that, like ages, on its own clock.

**Fix.** A poll is confirmed unless the last one was answered within 250 ms. A leader that still leads is [N6603](N6603-whole-ledger-stands-still.md).

**Test.** `Pauses/StrandedGateway.N6602_TakesNoAgeFromADeposedLeaderThatHasJustWoken`.

**Cost.** One round of heartbeats for a gateway's first poll of a group, and after each slow or failed one.
