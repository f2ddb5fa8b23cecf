# H407: On an interface that is no veth, a slow flow that a filter hides wholly from the tap reads as dropped, and health stays ok.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** At 3 packets/s, all 45 arrived and all read `drop`, with health ok.

**Cause.** A rough counter had to move in five samples within a second.

**Fix.** A tap device's counter is now exact, and shows one frame. On a card one frame is enough if another's filter or program is ahead of the tap and the totals differ. Otherwise moves add up until the program sees a frame ([auditing by totals](../auditing-by-totals.md)).

**Cost.** None.

**Test.** `GuestAuditTest.H407_*` and `BalanceTest.H407_*`.

**Ran.** The tester's script: all 45 read `tap_blind`. No real card was run.
