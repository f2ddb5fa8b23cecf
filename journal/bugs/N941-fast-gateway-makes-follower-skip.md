# N941: a follower that begins in an outage, on a gateway with a fast clock, skips incidents for good

Status: fixed

**Found by.** A tester (a model).

**How it showed.** `incidents --follow --last 0` began while the ledger was down, on a gateway whose clock was ten minutes fast. It went on at another gateway, or
that clock was put right. It never printed a tampering that was saved before its first read after the outage, and said `current`.

**Cause.** For a silent group, the cursor holds the gateway's wall time (`news_since`). `news_of` later places that against another gateway's clock, or the
same one after a step.

**Fix.** [Periods go by the ledger's order](../periods-by-order.md).

**Test.** `tests/bugs/clients/fast_gateway_makes_follower_skip.py`.
