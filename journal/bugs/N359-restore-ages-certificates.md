# N359: restoring an old backup and then the latest expired every server's certificate

Status: fixed

**Found by.** A tester (a model), on the real programs. `9bb1a7a` has it too.

**How it showed.** The first backup was older than `certificate_life`. After the second restore every tap, verifier and gateway was refused until it got a new bundle.

**Cause.** A restore takes the certificate clock back. Each node took its certificate for one from the future, and renewed it to the old time.

**Fix.** A certificate is from the future only if the wall clock says so too, and a renewal dates none back past the wall clock. Moving the certificate clock to the time of the restore
would let one wrong wall clock expire every server.

By reading, two things remain. After an old backup is restored, certificates that have expired since count again until the clock has caught up. And nodes do not renew
meanwhile, so a second restore that comes more than `certificate_life` later finds them expired. [N506](N506-restore-revives-certificate.md) mends both.

**Test.** `tests/bugs/operator/second_restore_expires_certificates.py`.

**Cost.** While the certificate clock is behind, a new bundle's certificate keeps its date, and so lasts longer.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
