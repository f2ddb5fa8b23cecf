# H710: The provider can erase a tenant's verdicts and incidents by the cluster's retention time, with no entry in the tenant's trail.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** keys.md: "A tenant's has every change to its keys, token, destinations and retention."
- **What happens:** `retention 2s --history 2s --yes`, and then `forever`. The tampered verdict and its incident are gone, and the tenant's trail shows no change.
- **Cause:** `tenant_concerned` (control/audit.cc) is empty for the cluster's setting.
- **Runs:** 3 of 3. Control passed. **Fix:** add the entry to the trail of each tenant that it governs, as a restore does.

**Test.** `tests/finds/clients/retention_not_in_tenants_trail.py`, which is expected to fail.
