# N832: after a restore, a renewal overwrote an expired server's new bundle

Status: fixed

**Found by.** A lead from reading, which a developer (a model) then showed on the real programs.

**How it showed.** A server had expired in the history that a restore lost. It was given a new bundle while it ran, and its nodes renewed their old certificates over that.
A gateway then told of the expiry. After its restart the server was refused as expired, and needed one more bundle.

**Cause.** A certificate that differed from the one in use only in its time and its lapses counted as nothing new ([N261](N261-renewal-overwrites-bundle.md)). Since
[N601](N601-expired-server-renews-before-a-late-gateway.md) a renewal can be worse than a bundle. The lead blamed the lapses alone, but before its first renewal the node has none, and only the times differ.

**Fix.** A fresh certificate is also a replacement if it was issued later than the one in use, or has other lapses. It is taken into use, and renewed in its turn.

**Test.** `tests/bugs/operator/renewal_overwrites_bundle_after_restore.py`, with the bundle before and after the first renewal. Both fail on the earlier program. Each takes about 55 s, since a certificate lasts at least 30 s.

**Cost.** One more renewal after a bundle is copied to a running node.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
