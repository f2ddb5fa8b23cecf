# N1120: slow ledger clocks keep a lost span from covering the loss

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The ledger machines came up an hour slow and were restored, and a lost chain was added again. Their clocks were put right, and they restarted in turn before its first packet.
A tampering that had been shown was gone. The search had no `lost`, and the export was whole with 0 tampered.

**Cause.** The fix of [N1039](N1039-readded-chain-says-lost-of-later-time.md). It capped the span at the record's end plus the tagger's present skew, which was not the skew when the record was dated.

**Fix.** That fix is undone, since a hidden loss is worse than a needless `lost`.

**Test.** `tests/bugs/clients/slow_ledgers_shrink_heirs_loss.py`.

**Cost.** N1039 is open again.
