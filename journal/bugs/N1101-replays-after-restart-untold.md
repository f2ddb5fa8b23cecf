# N1101: replays just after a restart or a new key got no finding

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Within 3 s of the exit's restart, a link held a few packets for 0.3 s. It replayed 80 unique ones 2 s later. They read `identical_copies`, with no `inject`.

**Cause.** The fix of [N1021](N1021-retries-after-new-key-accuse-others.md) gave each packet that overtook another in that time an arrival to spare, though it had never been repeated.

**Fix.** A developer (a model) undid that fix.

**Test.** `tests/bugs/verdicts/replays_after_restart_untold.py`, also with `--new-key`.

**Cost.** N1021 is open again.
