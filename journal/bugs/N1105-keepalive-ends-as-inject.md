# N1105: after a new key, the last copy of a keepalive on a slow link reads `inject`

Status: fixed

Ended by [new-keys.md](../new-keys.md). Test: `keepalive_ends_as_inject_after_new_key.py`. What follows is from before that.

**Found by.** A tester (a model), on the real programs.

**How it showed.** An honest link took 0.9 to 1.7 s, in order, and carried a keepalive among unique packets. The key was rotated. When the keepalive ended, 13 to 26 s later, a false `inject` was told.

**Cause.** Not traced.

**Fix.** None was tried. It was found too late for a change to be tested.

**Test.** `tests/bugs/verdicts/keepalive_ends_as_inject_after_new_key.py`, expected to fail.
