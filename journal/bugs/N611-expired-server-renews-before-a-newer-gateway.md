# N611: after a restore, an expired server stays in if the gateway that remembers joined after the backup

Status: open

**Found by.** A tester (a model), on the real programs. It is a hole in N511's fix.

**How it showed.** The gateway was replaced after the backup, and a server's certificate then expired. After the restore the new gateway started 15 s
late. The expired server had renewed its certificate, and stayed in, against promise X8.

**Cause.** By reading: `waits_for_gateways` awaits only gateways that the restored state lists and admits. A surviving node told of the old one's removal, so none was awaited.

**Fix.** None was tried: it was found too late. Always waiting the two minutes would cover it, but would stop the certificate clock after every restore.
Undoing such renewals would mend this and N601.

**Test.** `tests/bugs/operator/expired_server_renews_before_later_gateway.py`.

**Cost.** None yet.
