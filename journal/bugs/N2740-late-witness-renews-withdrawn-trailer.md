# N2740: A witness that hears late of a withdrawn `trailer` allows it for 3 s from then, and those blocks read clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** chains.md lets `trailer` hold for 3 s after it is withdrawn, and promise 3 says that clean is earned. A witness was cut off for 6 s after the withdrawal.
About 70 packets that got a trailer 8 to 11 s after it were in clean blocks. It showed in 5 runs of 5. With no cut, no such block was vouched for (1 run).
It is what is left of N2600: d532ee2e vouched for the blocks before the witness heard, and not for these (1 run).

**Cause.** Only read. For N2609, `Witness::Witness` ends `holds_until` 3 s after its new log begins, however old the change is. That log has the new version, so `Recovery::excuse_unheard_of` doubts nothing in it.
By the code, `link_talk` is the same.

**Test.** `tests/finds/history/late_witness_renews_withdrawn_trailer.py`, which is expected to fail.
