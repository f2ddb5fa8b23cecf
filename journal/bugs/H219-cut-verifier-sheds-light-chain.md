# H219: Scaling out while the verifier is cut off from the ledger makes a light chain's taps stop logging, and drops go untold.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** promise 4; failures.md, a verifier that is cut off costs a replay.
- **Seen:** the verifier is cut off from the ledger for 8 s, and an instance is listed and used meanwhile. About 4 s in, all the taps of a chain of 2,000 packets a second read `tap_overflow`. Drops of that time on the last link are untold.
- **Cause, not traced:** it looks like shedding by the verifier. `OwnedChain::end_step` drops a verifier that has a finding past its lease. `load()` may then count each replay's packets again, while the logs get no further.
- **Fix:** a chain that waits for its lease should report no load.

**Test.** `tests/finds/networks/cut_verifier_sheds_light_chain.py`, which is expected to fail.
