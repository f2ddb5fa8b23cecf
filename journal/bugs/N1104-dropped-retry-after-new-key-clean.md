# N1104: after a new key, a dropped retry's block is clean or intact

Status: fixed

Ended by [new-keys.md](../new-keys.md). Test: `dropped_retry_after_new_key_clean.py`. What follows is from before that.

**Found by.** A tester (a model), on the real programs.

**How it showed.** A link took 1.7 s, in order, and the other traffic was keepalives. A query entered just before a new key, and the link dropped its identical retry 1.5 s later. No drop was told, and the retry's block was `intact` or `clean`. Most runs also told three false `inject`, perhaps by [N1105](N1105-keepalive-ends-as-inject.md).

**Cause.** From reading the code: the retry takes the first try's arrival, as in [N1020](N1020-dropped-retry-after-restart-clean.md). The first try entered under the old key, so it has no group of copies to keep open.

**Fix.** None was tried. It was found too late for a change to be tested.

**Test.** `tests/bugs/verdicts/dropped_retry_after_new_key_clean.py`, expected to fail.
