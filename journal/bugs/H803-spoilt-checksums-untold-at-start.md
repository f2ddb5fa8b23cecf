# H803: In a chain's first 33 s, a function that may drop can turn good checksums bad with no finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

verdicts.md: `modify` is "Also a good checksum turned bad"; `late_or_injected` is for "An extra packet that may be an old one". Five seconds into a chain, a function with `may_drop` spoils 200 IP checksums. There is no finding:
200 read `late_or_injected` and 200 `tap_blind`, with no tap blind. At 40 s they are 200 modify. It is F58's excuse reaching a modification. Cause: `Counter::add_stranger` (decide/counter.cc) gives a harmed exit the excuse of
a forgotten packet, though its healthy entry is inside. Fix: no such excuse for an exit that is `harmed`.

**Test.** `tests/finds/field/spoilt_checksums_untold_at_start.py`, which is expected to fail.
