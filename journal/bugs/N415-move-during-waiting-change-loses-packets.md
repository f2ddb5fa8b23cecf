# N415: a tap that moves while another change waits loses packets

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying the fix of N356.

**How it showed.** The insertion of a function waited for a witness that was down. Another witness moved three times meanwhile, and 150 of 8,500 packets were lost.

**Cause.** A chain held one set of waiting settings. The move must not queue behind a dead tap, so it took effect at once, before its tap had the chain.

**Fix.** The move becomes the waiting settings, and takes the usual steps. Those that were waiting are kept aside, with the new address, and wait again once it is in effect. Joining
them, as in N414, would have lost every packet for as long as both the awaited tap and the old address were dead.

**Test.** `tests/bugs/operator/taps_moving_together_lose_packets.py --waiting`. `Paths.AMoveGoesAheadOfAChangeThatWaitsWhichThenGoesOn` checks that the other change is not lost.

**Cost.** A field in a chain's record. If a tap dies between registering and hearing of its chain, the change behind it waits until it is started again, or the chain is given other settings. See [N508](N508-dead-mover-blocks-change.md) for a change that does not need it.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
