# H217: Taking a healthy standby off a quiet chain tells the tenant, with a warning, that the function was unwatched for 13 s.

Status: open
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** "These changes leave no gap".
- **Seen:** unlisting a healthy standby of a quiet chain leaves a `tap_blind` record of 13 s at `fw`, and a `warning`. Moving an exit on a busy chain left one of 5.5 s.
- **Cause:** `note_leavers` records a lost log back to the last checkpoint, which is old on a quiet chain.
- **Fix:** that of H202.

**Test.** `tests/finds/networks/removed_instance_reads_blind.py`, which is expected to fail.
