# N506: restoring an old backup revived expired certificates

Status: fixed

**Found by.** A developer (a model), by reading, in N359. It then showed on the real programs.

**How it showed.** A server was off until its certificate had expired. After an older backup was restored, it joined the cluster again.

**Cause.** The certificate clock went back with the rest of group 0.

**Fix.** Ledger nodes and gateways remember the clock with the rest, and put it forward after a restore. No wall clock has a say, and nodes go on renewing, which ends both of
N359's remainders. If none of them has kept its disk, the backup's clock holds.

**Test.** `tests/bugs/operator/restore_revives_expired_certificate.py`.

**Cost.** None.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
