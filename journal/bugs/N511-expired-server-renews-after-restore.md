# N511: after a restore, an expired server renewed its certificate before the gateway had spoken

Status: fixed

**Found by.** A tester (a model), on the real programs. It is a hole in N506's fix.

**How it showed.** All ledger disks were restored. The gateway, which remembered the certificate clock, started 15 s after an expired server. That server stayed in.

**Cause.** Renewals were signed by the backup's clock, and putting it forward does not undo one.

**Fix.** Until the gateways have told what they remember, a certificate that is past its life by the wall clock is not renewed. The certificate clock stands still meanwhile, so the wait expires nobody.
It ends when all have spoken, or at most two minutes after the first, so that one which is gone for good does not stop that clock.
That wait left holes, and N601's rule has replaced it.

**Test.** `tests/bugs/operator/expired_server_renews_after_restore.py`.

**Cost.** Such a renewal can be two minutes late. The expired server may take part until a gateway speaks (N600). If the only gateway that remembers starts after the wait, it is too late, as if it had lost its disk (N601). So is one that joined after the backup (N611).

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
