# H720: A destination whose receiver-ca is an issuing authority and not a root is accepted, and never gets an incident.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: "The receiver's certificate must name its host, and come from `--receiver-ca`".
- **What happens:** `push add` succeeds, and every push fails with "unable to get issuer certificate". `sign-in set` takes the same file.
- **Cause:** `make_context` (push/courier.cc). **Runs:** 3 of 3. Control passed. **Proposed fix:** set `X509_V_FLAG_PARTIAL_CHAIN`.

**What we did.** Any certificate in `--receiver-ca` is a trust anchor, root or not.

**Test.** `Couriers.H720_*`. The script that first showed it passes.
