# N694: `incidents --since 10s --cursor-file F` skips what happened while it was down

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A follower was started again with the same words after 25 s. It skipped the tampering of that time, saved a place beyond it, and said "current".

**Cause.** The saved place replaced `--last`, but the duration stayed as a filter and counted back from the new run.

**Fix.** A duration says only where the first run begins. It is dropped once there is a place, and until then it counts back from the time in `FILE.start`. A date stays a filter.

**Test.** `test_a_duration_says_only_where_the_first_run_with_a_cursor_file_begins` in `tests/cli/commands_claims_check.py`.

**Cost.** If the first run ends before it has caught up, the next may show incidents from before the duration.
