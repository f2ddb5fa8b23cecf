# N917: a paused inline tagger dates waiting packets at its wake-up

Status: open

**Found by.** A tester (a model) saw it, and a developer (a model) wrote the script.

**How it showed.** A packet waited 3 s in a paused tagger's socket, and its block was dated 3 s after it came. V2 and the manual say that a block's times are those at which its packets came to the tagger.

**Cause.** `EntryTap::take` and `add_due` let no packet be much older than `max_delay`, on purpose. The same time cuts the blocks and starts the wait for the packet at the first link.

**What was tried.** Nothing was built. With the true time in the log, the verifier's waits and the 1.5 s of a block would have to allow for it. A second time for each block would change the taps' protocol.

**Test.** `tests/bugs/verdicts/paused_tagger_dates_at_waking.py`, expected to fail.
