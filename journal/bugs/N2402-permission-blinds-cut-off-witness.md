# N2402: Allowing `trailer` while the function's witness is cut off hides its drops for the rest of the cut.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs, built with 0a58fc14's change just before its last rebase.

**How it showed.** chains.md gives `trailer` "No gap", and says only that no block is clean while a tap lacks the new settings. A witness is cut off for 14 s, and a second into that its function is allowed trailers.
Of 60 drops, 5 to 11 s after the change, none gets a finding. They read `tap_blind`, though the witness has its whole log (3 runs of 3). With a new `max_delay` instead, all 60 are told (3 runs of 3).
It is no regression (1 run before the fixes). H310 was the same for the time before the change.

**Cause.** `Grants::outdated_at` ends the use of a witness's log soon after any permission that it lacks, whatever that permission could explain.

**Fix.** Such a witness's log is read as any other. Only its function gets a gap, and only for what the permission could explain: for `trailer` and `link_talk`, as many packets as the witness refused.

**Test.** `AChange.N2402_*`. It failed without the fix. The tester's script passed on the real programs with the fix.
