# N605: held packets that differ only in their IP ids are accused after a new key

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function with `may_drop` held keepalives for 5 s and changed nothing. The chain got a new key meanwhile. About eight read
`modify` or `inject`, against promise B7. It is near N386 and N441.

**Cause.** By reading: the new ties liken the old packet to a later one that is still inside (`blame_lookalike`). It then is not unknown, so
`Holdovers` is never asked about it.

**Fix.** None was tried: it was found too late to test a change in the order of a witness's ties.

**Test.** `tests/bugs/verdicts/held_lookalike_after_new_key_accused.py`.

**Cost.** None yet.
