# N2002: Just after an inline tagger's pause, a signed export checks as whole though it lacks tampered blocks of its period.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** export.md: "Every block that began before `complete_until` has its verdict in the file". A tagger is paused from 2 to 8 s. Ten packets come at 3 s, and are later dropped.
At 8.9 s an export of 1 to 5 s checks with exit 0. The `tampered` block, which is dated 3.00 to 3.09 s, is saved afterwards. It showed in 3 runs of 3, and not without the pause (1 run).
An export that was made 10 s after the pause had the block (2 runs). Streams also called such times complete, in 2 runs under load, once 10 s past the block's `last_time`.

**Cause.** A packet that waited is logged at the tagger's waking, and its verdict shows when it came ([N917](N917-paused-tagger-dates-at-waking.md)). `Assembler::oldest_last` and `Judge::oldest_undecided` go by the logged
time. So for up to 1.7 s after the pause, the chain is complete up to the waking. It has one tagger, so this is not H309.

**Fix.** A tagger reports a stall when a packet has waited for over 250 ms. While a block of that time may be open, the chain's progress is put back by the wait. Our first attempt used the stalls that taggers already report. Those cover only packets that were logged before the pause, and the test still failed.

**Test.** `APausedTagger.N2002_*`. It failed without the fix. The tester's script passed on the real programs with the fix.
