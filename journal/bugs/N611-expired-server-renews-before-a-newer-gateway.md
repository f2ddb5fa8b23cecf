# N611: after a restore, an expired server stays in if the gateway that remembers joined after the backup

Status: fixed

**Found by.** A tester (a model), on the real programs. It is a hole in N511's fix.

**How it showed.** The gateway was replaced after the backup, and a server's certificate then expired. After the restore the new gateway started 15 s
late. The expired server had renewed its certificate, and stayed in, against promise X8.

**Cause.** By reading: `waits_for_gateways` awaits only gateways that the restored state lists and admits. A surviving node told of the old one's removal, so none was awaited.

**Fix.** The rule of [N601](N601-expired-server-renews-before-a-late-gateway.md), which waits for no gateway.

**Test.** `tests/bugs/operator/expired_server_renews_before_later_gateway.py`.

**Cost.** See N601.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
