# N1039: a chain that is added again says `lost` of a time after its return

Status: fixed

A restore now founds a new incarnation ([incarnations.md](../incarnations.md)), and `tests/bugs/clients/readded_chain_says_lost_of_later_time.py` passes. What follows is about the design before that.

**Found by.** A tester (a model), on the real programs.

**How it showed.** A restore lost a chain, which was added again and idled for 12 s. A read from 10 s after its return said `lost`, and the export said INCOMPLETE.

**Cause.** The fix of N896. A lost span reaches on to the next verdict, to allow for the tagger's clock. In a restored list that is a `settings_changed` record, which comes at once.
A new list has none, so the span reached through its first block, however late.

**Fix.** None. One was tried and undone: in a list that begins with the loss, blocks stretched the span by no more than the tagger's clock was ahead.
The ledger does not always know that skew, so the span could miss the lost time, and a loss went untold ([N1120](N1120-slow-ledgers-shrink-heirs-loss.md), [N1121](N1121-unheard-fast-tagger-shrinks-heirs-loss.md)).

**Test.** `tests/bugs/clients/readded_chain_says_lost_of_later_time.py`.
