# N605: held packets that differ only in their IP ids are accused after a new key

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function with `may_drop` held keepalives for 5 s and changed nothing. The chain got a new key meanwhile. About eight read
`modify` or `inject`, against promise B7. It is near N386 and N441.

**Cause.** The new ties likened the old packet to a later one that was still inside (`blame_lookalike`). It then was not unknown, so `Holdovers` was never asked about it.

**Fix.** A packet that the witness awaits, from these settings or earlier ones, is itself, however like a later one it is. Each is awaited once, so a copy or a new id is still told.
A NAT that translates such packets across a restart is part of [N387](N387-blocked-packet-after-a-restart.md).

**Test.** `tests/bugs/verdicts/held_lookalike_after_new_key_accused.py`, also with `--nat`.

**Cost.** A likened packet is digested once more for each earlier setting.
