# N2807: If one tap hears late of a key that comes about 30 s after another, 3 to 4 s of injections between healthy taps get no finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** chains.md says that a new key leaves "No gap", and promise 4 lets a tap's trouble excuse only what it can explain. Keys came at 1 s and 31 s, and the witness of `fw` was cut off from 28 to 41 s.
Of 80 injections on `ids>exit`, 21 and 15 got no finding (2 runs). They were those from about 36 to 40 s, and read `settings_changed` at `ids`. Without the first key all were told (1 run).
A paused tagger did the same. Keys that were 28 or 31 s apart showed it, and those that were 23 s or less, or 34.5 s, did not (2 runs each). 27175e74 fails the script too, from 30 to 34 s (1 run).

**Cause.** Not traced. It seems that the late tap stops giving the former names 40 s after the first key, while it lacks the second. `Recovery::rename` then runs early, and adds a blind gap at every source. Unlike N2744 it needs no failover.

**Test.** `tests/finds/history/second_key_heard_late_blinds_all_hops.py`, which is expected to fail.
