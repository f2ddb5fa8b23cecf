# N1039: a chain that is added again says `lost` of a time after its return

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A restore lost a chain, which was added again and idled for 12 s. A read from 10 s after its return said `lost`, and the export said INCOMPLETE.

**Cause.** The fix of N896. A lost span reaches on to the next verdict, to allow for the tagger's clock. In a restored list that is a `settings_changed` record, which comes at once.
A new list has none, so the span reached through its first block, however late.

**Fix.** In a list that begins with the loss, blocks stretch the span by no more than the tagger's clock is ahead. If the ledger has not yet seen that clock, it keeps the wider span.

**Test.** `tests/bugs/clients/readded_chain_says_lost_of_later_time.py`.

**Cost.** None known.
