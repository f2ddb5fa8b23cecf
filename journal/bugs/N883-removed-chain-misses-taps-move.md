# N883: a tap that moves while a removed chain closes leaves the cluster stuck for two minutes

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain was removed, and its exit moved 3 s later. With every node up, `status` said `STUCK`, the tenant's incidents were behind, and the name and VNI stayed taken. By the code that lasts 120 s.
A second tester (a model) found the same if the chain is removed while a tap's move still waits.

**Cause.** A tap's new address is not written into a removed chain, and a removal drops settings that wait. So the verifier goes on calling the old address until its patience ends.

**Fix.** The first was undone. It wrote the address in with no new version. That alone did nothing, since a node passes a chain on to its role only if certain fields have changed, so that was widened too.
The chain then ended in seconds. But a tagger with the old address had the same version as the rest, and its packets read `drop` ([N923](N923-closing-chains-moved-witness-accused.md)). A wrong answer is worse than a late one.

The second, by a developer (a model), changes no address. The record is marked when a tap of a removed chain moves, or a removal drops a move that waits.
Once the tagger has stopped too, the verifier waits 10 s, and ends the list with the record of unknown contents that it would have written after 120 s.

To close at once was weighed. That would leave out what a tagger admits before it hears of the removal, and give up verdicts for which the tap's former process can still answer.
A marked chain is not handed to another verifier for its tap's silence, since each would begin the wait again.

**Test.** `tests/bugs/operator/removed_chain_misses_taps_move.py` and `removal_forgets_waiting_move.py`.

**Cost.** One more field in a chain's record, `tap_lost`. The chain is still behind for those 10 s, and its last blocks still have only that record.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so the second script went. The first still guards this.
