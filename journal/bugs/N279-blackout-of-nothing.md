# N279: A firewall that had never passed a packet "was passing traffic", after a new key

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Every packet was blocked from the first. After `chain rotate-key` the tenant got a `blackout`.

**Cause.** Any block that was not wholly blocked counted as having passed, also the `tap_blind` one of the change.

**Fix.** A block of unknown contents may have passed, so it ends a blackout, but it does not show that traffic was passing. The
same goes for a block whose packets were all blocked or harmed, as by a bypass.

**Test.** `Blackouts.OnlyABlockOfKnownContentsShowsThatTrafficWasPassing`.

**Cost.** None.
