# H906: While the verifier is down, a tenant's flood on many chains pushes a smaller tenant's log out of the taps, so that tenant's drops are never told.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. All before the fix is from its report, and is not our own run.

**Promise.** Promise 9, "Tenants are apart", and promise 4. docs/tap-protocol.md admits that "the log that holds most gives up its oldest", but not that this may be another tenant's.

**What happens.** The only verifier is down for 16 s. Tenant b sends 960,000 packets, a twelfth of what a tap keeps. Tenant a sends 23 million, on 32 chains.
b's blocks read `no_evidence` and `tap_blind`, and none of its 12 drops is told. With the same flood on one chain, all 12 are.

**Cause.** `Logs::evict` (tap/logs.cc) ranks logs, not tenants. A tenant with n chains gets n shares.

**Runs.** 2 of 2. The control passed. 207f277 was not run.

**Fix.** The largest log of the tenant that holds most gives up its oldest run.

**Test.** `Logs.H906_AFloodOnManyChainsEvictsOnlyItsOwnTenant`. The tester's script then told all 12 drops.
We saw the test fail without the fix.

**Cost.** None.
