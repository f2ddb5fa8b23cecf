# N1100: after one restart or new key, held packets read `tap_blind` for good

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain carried 40 keepalives. After the exit restarted, a link held one unique packet a second for 2.5 s. None of the 24 drops was told. All read `tap_blind`.

**Cause.** The fix of [N1021](N1021-retries-after-new-key-accuse-others.md) doubted a packet that overtook others soon after a tap's blindness. Each later overtaking renewed the doubt, so for a keepalive it never ended.

**Fix.** A developer (a model) undid that fix.

**Test.** `tests/bugs/verdicts/old_blindness_excuses_holds_for_good.py`, also with `--new-key`.

**Cost.** N1021 is open again.
