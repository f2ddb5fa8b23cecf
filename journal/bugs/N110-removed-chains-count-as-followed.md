# N110: Removed chains counted toward the 50,000 that a tenant's streams may follow

Status: fixed

**Found by.** A tester (a model) suspected it from the code. Reading the code confirmed it.

**How it showed.** With 5,000 removed chains, a tenant's tenth stream of incidents passes the limit, and gets a 429. With 50,000
its first would.

**Cause.** A stream counted every chain that its tenant had ever had.

**Fix.** Retired chains do not count. They are still read, by the one poll that the tenant's streams share.

**Test.** `Claims.RetiredChainsDoNotCountAsFollowed`.

**Cost.** None.
