# N30: a slow function with `may_drop` could alter a packet and keep its block clean

Status: fixed

**Found by.** A developer (a model), with the seeded test of permissions.

**How it showed.** The firewall took 150 ms. The packet counted as a policy drop, and its altered form was an `inject` in a later block or a stray.

**Cause.** The verifier waits 100 ms for a packet that is listed as blocked.

**Fix.** The witness does not list a packet as blocked if a new one of its connection left while it was inside. The verifier then waits for it as for
any missing packet.

**Test.** `AlteredOrBlocked.ASlowFirewallsDeedIsToldInItsOwnBlock`.

**Cost.** Such a run is read in full, and its verdicts wait about 0.6 s longer.
