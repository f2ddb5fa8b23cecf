# N923: a witness that moves while its chain closes gets the first link accused

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** An inline tagger was down, the chain was removed, the witness moved, and the tagger started from its cache. About 23 packets went to the old address, and read `drop`.

**Cause.** The fix of [N883](N883-removed-chain-misses-taps-move.md) changed a chain's addresses without a new version, so the verifier could not know that the tagger's were old.

**Fix.** That fix was undone.

**Test.** `tests/bugs/operator/closing_chains_moved_witness_accused.py`.

**Cost.** N883 was open again, until it was mended in another way.
