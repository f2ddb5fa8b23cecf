# N883: a tap that moves while a removed chain closes leaves the cluster stuck for two minutes

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain was removed, and its exit moved 3 s later. With every node up, `status` said `STUCK`, the tenant's incidents were behind, and the name and VNI stayed taken. By the code that lasts 120 s.
A second tester (a model) found the same if the chain is removed while a tap's move still waits.

**Cause.** A tap's new address is not written into a removed chain, and a removal drops settings that wait. So the verifier goes on calling the old address until its patience ends.

**Fix.** None. One was built and undone. It wrote the address in with no new version. That alone did nothing, since a node passes a chain on to its role only if certain fields have changed, so that was widened too.
The chain then ended in seconds. But a tagger with the old address had the same version as the rest, and its packets read `drop` ([N923](N923-closing-chains-moved-witness-accused.md)). A wrong answer is worse than a late one.
Left to try: mark the record, so that any verifier closes the chain at once with the record of unknown contents that it would write after 120 s.

**Test.** `tests/bugs/operator/removed_chain_misses_taps_move.py` and `removal_forgets_waiting_move.py`, expected to fail.

**Cost.** None.
