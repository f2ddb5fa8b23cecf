# N415: a tap that moves while another change waits loses packets

Status: open

**Found by.** A tester (a model), on the real programs, while trying the fix of N356.

**How it showed.** The insertion of a function waited for a witness that was down. Another witness moved three times meanwhile, and 150 of 8,500 packets were lost.

**Cause.** A chain holds one set of waiting settings. The move must not queue behind a dead tap, so it takes effect at once, before its tap has the chain.

**Fix.** None yet. Joining the waiting settings, as in N414, would lose every packet for as long as both the awaited tap and the old address are dead. The move needs waiting settings
of its own, ahead of the others. That touches every step of a rollout, and there was no time to test it.

**Test.** `tests/bugs/operator/taps_moving_together_lose_packets.py --waiting`, expected to fail.

**Cost.** None.
