# H710: The provider can erase a tenant's verdicts and incidents by the cluster's retention time, with no entry in the tenant's trail.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** The cluster's retention time erased a tenant's evidence, and the tenant's trail showed nothing.

**Cause.** An entry went only to the tenant that the command named.

**Fix.** The cluster's time goes into the trail of each tenant that has none of its own, and the time for history into all.

**Cost.** One row for each tenant.

**Test.** `OperatorApi.H710_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
