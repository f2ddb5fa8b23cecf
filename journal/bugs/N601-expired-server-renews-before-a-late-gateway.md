# N601: after a restore, an expired server stays in if the gateway that remembers is over two minutes late

Status: fixed

**Found by.** A developer (a model), in what N511 left. Shown on the real programs.

**How it showed.** As in N600, but the gateway that remembered started after 150 s. The expired server had renewed its certificate, and stayed in.

**Cause.** The wait for gateways ends two minutes after the first is up. A renewed certificate does not say which it replaced, so putting the clock
forward cannot undo it.

**Fix.** A renewal no longer wipes an expiry out. After a restore, a certificate that replaces one which is past its life by the wall clock says when that one ended, and
so do its successors. Ledger nodes and gateways tell how far the clock got in the lost history, whenever they come. If it had passed that end, the certificate has expired.
This replaces N511's wait for gateways, and mends N611 too.

It cannot help if the ledgers were put back from copies without `restore --in-place`, and the server renews before a gateway notices that. Nor could the wait.

**Test.** `tests/bugs/operator/expired_server_returns_before_gateway.py --late`, and `Trust.ARenewalAfterARestoreDoesNotUndoAnExpiryInTheLostHistory`. The clock no longer
stands still, so the late gateway's own 30 s certificate expires. The script now gives it a new bundle, and checks that it joins. It still fails without the fix.
`lapsed_server_survives_restores.py` tries the honest case.

**Cost.** A list in certificates, in the settings and in news, each of at most 16 restores. No renewal waits any more.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
