# N2682: A chain that no verifier has ever taken up raises no `stalled` incident.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** api.md: `stalled` means that "The chain stayed behind for 30 s". A chain was added while the verifiers were dead, and was sent packets for 55 s. Only the older chain got the incident.
It showed in 7 of 7 runs. A chain that was added before they died got it (1 run). This is left of U10.

**Cause.** Only read. `StallWatch::look` and `tell_stalls` know only the chains that have a head in the group, and this one has none yet.

**The earlier test.** `tests/finds/ledger/chain_without_verifier_never_stalls.py`, which is expected to fail.

**What closed it.** There were two causes. A chain got its group only together with a verifier, and a group watched only the lists that had been claimed. Now a chain that no verifier can take gets its group anyway, and the leader watches every chain that group 0 has given it.

**Test.** `NewChain.N2682_*`, which we saw fail without the fix. The tester's script passed, and is gone.
