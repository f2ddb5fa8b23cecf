# U43: A guest with no carrier says timing_noise though nothing is noisy, and the trail prints a key's expiry in nanoseconds.

Status: fixed
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A guest with no carrier says `timing_noise` though nothing is noisy, and the trail prints a key's expiry in nanoseconds.

**How to see it.** no test

**The earlier test.** `tests/bugs/clients/trail_prints_expiry_in_nanoseconds.py`, which is expected to fail. No test shows the guest's reason.

**What closed it.** The trail prints expiries as dates and retention times as durations. A chain with `carries = "none"` that has no carrier reads `too_few_carriers`.

**Test.** The script above, which failed without the fix, and `Reasons.U43_*`.
