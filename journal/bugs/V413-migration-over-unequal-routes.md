# V413: A migration on a `routed` link whose two servers are unequally far is a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 0.7.0. The figures of how it showed are that tester's.

**How it showed.** With TTLs of 62 and 61 at the two exits, no copy had the label.

**Cause.** Copies were paired by the packet's term in the MAC, which holds its whole envelope. The same mistake would have parted copies by a queue's ECN mark, by padding, or by a lowered count of tags.

**Fix.** They are paired by the digest and by the bits that the link must keep, which `kept_by()` now gives to the count too. A copy that is dead or spoilt pairs only with its like. See [the rule](../migrations-copies.md).

**Test.** `Copies.V413_*` and `ExitCopies.V413_*`. `tests/bugs/cloud/migration_over_unequal_routes_is_critical.py` passes, and has no mark since those cover it.
