# U43: A guest with no carrier says timing_noise though nothing is noisy, and the trail prints a key's expiry in nanoseconds.

Status: open
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A guest with no carrier says `timing_noise` though nothing is noisy, and the trail prints a key's expiry in nanoseconds.

**How to see it.** no test

**Test.** `tests/bugs/clients/trail_prints_expiry_in_nanoseconds.py`, which is expected to fail. No test shows the guest's reason.
