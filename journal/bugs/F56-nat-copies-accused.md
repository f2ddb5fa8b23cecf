# F56: A NAT, keepalives and a tap's restart give false drops

Status: fixed

**Found by.** A tester (a model).

**How it showed.** The exit was down for 0.3 s, and keepalives read `drop`.

**Cause.** Two causes. Below the NAT a missing packet has another digest, so it never found its group or that group's excuses. With that
mended, one story in twelve still failed: the keepalive stayed four copies out of step until it ended.

**Fix.** `CopyNames` (see [F49](F49-normalized-copies.md)), and keeping copies in step with the other packets
([copies-in-step.md](../copies-in-step.md)).

**Test.** `Vouching.AKeepaliveBehindANatOutlivesTheExitsRestart`, which fails on the old code.

**Cost.** As F49.
