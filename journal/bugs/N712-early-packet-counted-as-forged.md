# N712: a packet that was seen leaving first kept its connection's blocked packets from being listed

Status: fixed

**Found by.** A developer (a model), in 42,000 simulated seeds from 10,000,001 at `506842e`. It was not shown on the real programs.

**How it showed.** Blocks of untouched traffic read `tap_blind` and `identical_copies` 3 s after a change of settings (10008877).

**Cause.** A packet that leaves a firewall and was not seen to enter may be the altered form of any of its connection that are inside, so none of those is listed as absent. That held even
when it was seen to enter a moment later. The verifier awaits an unlisted packet for longer, and doubts it after a restart or beside a return ([N710](N710-early-copy-taken-for-a-return.md)).

**Fix.** Its entry takes the suspicion back, unless another such packet has left since.

**Test.** `WitnessTest.OnlyAPacketThatNeverEntersMayBeABlockedOnesAlteredForm`. The seed passes.

**Cost.** None.
