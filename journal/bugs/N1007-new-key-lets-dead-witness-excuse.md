# N1007: after a new key, a dead witness excuses forgeries on every link

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain had had a new key, but only one path. While its first witness was down, 10 forgeries between the third function and the exit read `tap_blind`.

**Cause.** The fix of [N912](N912-insertion-behind-unheard-witness.md) took any version above 1 for a change of path.

**Fix.** A developer (a model) tied the excuse to `Chain.original_hops`. A tap can have misdirected a packet only if both its own hop and the one where the packet turned up have changed since the chain was added (`Layout::may_misdirect`).

**Test.** `tests/bugs/verdicts/new_key_lets_dead_witness_excuse_forgery.py`, and `tests/verify/verdicts/other_settings_test.cc` for each of the two hops.

**Cost.** None. A chain from a backup or an earlier release has no known past, so all its hops count as changed and it keeps the wider excuse.
