# N1004: a moved tagger's last packets read `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A tagger moved, and its old process was stopped after 2.5 s, within the 3 s that the manual allows. The first link took 1.5 s, and 38 untouched packets read `inject`.

**Cause.** The fix of N911 gave a link's time to the last packets of a tap that had left, but not to those of one that had moved.

**Fix.** A developer (a model) removed that exception. The old path stays open for the same time after any tagger or witness has left it.

**Test.** `tests/bugs/verdicts/moved_taps_last_packets_accused.py`. `Paths.TheAddressThatATapLeavesIsAnOldPathForAWhile` demanded the early closing that was the bug. It now checks that the path is still open 3 s later, and closes within the same margin after that.

**Cost.** After a tagger or witness moves, an injection or reroute may read `late_or_injected` for 6 s, not 3 s. No link or tenant can start that time.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
