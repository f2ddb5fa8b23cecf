# N917: a paused inline tagger dates waiting packets at its wake-up

Status: fixed

**Found by.** A tester (a model) saw it, and a developer (a model) wrote the script.

**How it showed.** A packet waited 3 s in a paused tagger's socket, and its block was dated 3 s after it came. V2 and the manual say that a block's times are those at which its packets came to the tagger.

**Cause.** `EntryTap::take` and `add_due` let no packet be much older than `max_delay`, on purpose. The same time cuts the blocks and starts the wait for the packet at the first link.

**Fix.** The log keeps the later time, so that no wait in the verifier changes. A closed block also says how long its first and last packets had waited, if that was over 10 ms more than any hold,
and verdicts show the earlier times, with `waited_us`. Packets that the tagger reads in one batch share a logged time, so a block's times may be as wide as that batch's.
The tagger's record of the stall would have needed no new field, but it is one time for all its chains.

**Test.** `tests/bugs/verdicts/paused_tagger_dates_at_waking.py`.
