# N5405: A machine that has a chain's taps, its heir and the ledger's leader bears itself out if the note has no other replica's clock.

Status: fixed
Class: WRONG

**Found by.** A reviewer (a model), with random standstills, crashes, cuts and new keys on the fix of [N5200](N5200-one-machine-has-every-clock.md). In 19 of 600 simulated runs, 50 packets read `drop` at an honest function.

**Cause.** A single server may bear itself out, and was known by who had led the ledger. A note has no replica's clock if the taps were on several machines when it was taken, or if the last release took it.

**Fix.** That holds only if no replica that has answered is on another machine. Otherwise the backlog is of unknown contents.

That uncovered a second fault. A note that is saved as an owner begins has only the replicas that answered first, and its heir may first hear from others. So a note is saved again when it gains a clock.

**Cost.** None of 1,000 runs then had a false finding. In 32, a true drop went untold in a backlog of unknown contents. In 31 of those the machine led the ledger, the owner changed and a replica rebooted.
An heir waits only for a majority, which may then have no clock that the note has.

**Test.** `OneMachine.N5405_*`. `OneMachine.N5200_SoDoesTheNextOwner*` fails with the first half of the fix alone.
