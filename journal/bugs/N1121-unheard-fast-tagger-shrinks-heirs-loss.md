# N1121: a fast tagger that is unheard keeps a lost span from covering the loss

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The tagger was 10 minutes fast, and paused while a lost chain was added again. A search from the lost tampering's own date had no `lost`, and the export had no note of the restore.

**Cause.** The fix of [N1039](N1039-readded-chain-says-lost-of-later-time.md). The head held the verifier's clock in the tagger's place, with no skew. If the first block came before the next tick, the span stayed capped at the ledger's time.

**Fix.** That fix is undone, as for [N1120](N1120-slow-ledgers-shrink-heirs-loss.md).

**Test.** `tests/bugs/clients/unheard_fast_tagger_shrinks_heirs_loss.py`.

With the skews gone, the [first block's own lead](../periods-by-order.md) stands in.
