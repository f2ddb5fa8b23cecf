# N4660: If an owner sees a tap's sleep and fails before it saves, a standstill that the sleep hid reads `drop`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), in 1 of 400 simulated stories that mixed standstills, sleeps, cuts, handoffs, ledger outages and new keys.

**How it showed.** A witness was cut off, stood still for 0.5 s and slept. Its owner saw the jump, and doubted the two hops beside it. The chain moved 1.5 s later, and the next owner told 50 drops at an honest link.

**Cause.** [N595](N595-short-standstill-missed.md)'s third fix kept that doubt only in the next checkpoint, which may be 20 s away. Meanwhile the owner gave the tap a new placing, with the new offset and no doubt.
A next owner goes by the placings where it has them, and they showed a steady clock and a sleep that was long past.

**Fix.** A placing carries that doubt, as it does a standstill's. The two travel in one message, so no owner can get the offset without the doubt.
To save a checkpoint at once would not do, since the ledger may be down.

**Cost.** As with the checkpoint's note, the next owner doubts every hop of what was left of that backlog.

**Test.** `Sleeps.N4660_*`, which failed without the fix.
