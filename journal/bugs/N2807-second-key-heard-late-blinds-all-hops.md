# N2807: If one tap hears late of a key that comes about 30 s after another, 3 to 4 s of injections between healthy taps get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** chains.md says that a new key leaves "No gap", and promise 4 lets a tap's trouble excuse only what it can explain. Keys came at 1 s and 31 s, and the witness of `fw` was cut off from 28 to 41 s.
Of 80 injections on `ids>exit`, 21 and 15 got no finding (2 runs). They were those from about 36 to 40 s, and read `settings_changed` at `ids`. Without the first key all were told (1 run).
A paused tagger did the same. Keys that were 28 or 31 s apart showed it, and those that were 23 s or less, or 34.5 s, did not (2 runs each). 27175e74 fails the script too, from 30 to 34 s (1 run).

**Cause.** A second key within 33 s keeps the former one, and the wait for the renaming begins again. But each log ended the overlap 36 s after its own tap's key. So the tap that lacked the second key had the core renamed 6 s after it, which is a gap at every point.

**Fix.** The wait counts from the latest key that shares the former one. If the late tap stops giving former names, only its own runs are lost.
And a function whose held packets lack new names is now excused for 33 s from the last of those, where it was from the renaming.

**Cost.** None that we measured.

**Test.** `AChange.N2807_*` failed without the first part. The second has no test of its own. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the deleted script's two keys and its cut of 13 s, and demands a finding for every deed.
