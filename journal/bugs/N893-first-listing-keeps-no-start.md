# N893: a first listing with a cursor file keeps no start, and the next run skips incidents

Status: fixed

**Found by.** A tester (a model).

**How it showed.** The first run of `incidents --cursor-file` found the gateway down. The second skipped a tampering and 16 drops, and said `current`.

**Cause.** Only a follower wrote `FILE.start` (N520).

**Fix.** Every first run writes it. Three neighbours were found by reading, and mended too:

- A first listing that is itself answered over 0.5 s late reaches back to when it began.
- The incidents since the start were counted before the feed's end was fixed, so one that came between pushed another out. They are now counted after.
- A silent group could make that count too low. A listing that reaches back now saves no place while the age is unknown, and says so.

**Test.** `tests/bugs/clients/first_listing_keeps_no_start.py`, and `test_a_first_listing_that_is_answered_late_reaches_back_and_saves_only_a_sure_place`
in `tests/cli/commands_claims_check.py`.

**Cost.** A late first listing may print more than N older incidents. Until a place is saved, each run prints all since the start again.
