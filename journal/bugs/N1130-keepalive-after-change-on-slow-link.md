# N1130: after a change of settings, a harmed keepalive on a slow link reads clean or intact

Status: fixed

Ended by [new-keys.md](../new-keys.md). Test: `keepalive_after_new_key_clean.py`. What follows is from before that.

**Found by.** A tester (a model), on the real programs.

**How it showed.** The first link took 2.4 s, in order. From 2.5 to 21 s after a new key or settings, seven harmed copies' blocks were vouched for: one clean, six intact. In the example that was read, the finding was two blocks later.
All six changed chains were hit, and none of four others. Exits and verifiers were killed in the same run. Without the delay, or without the changes and kills, no verdict was wrong. `f3d8b7f` does the same.

**Cause.** Not traced. Copies that are on the link at the change probably leave the stream out of step for good. [N1104](N1104-dropped-retry-after-new-key-clean.md) may be a form of it.

**Fix.** None was tried. It was found too late for a change to be tested.

**Test.** `tests/bugs/verdicts/keepalive_after_new_key_clean.py`, expected to fail, needs only the new key. A keepalive with no other traffic shows it even without one (`--lone --control`).

**Cost.** None.
