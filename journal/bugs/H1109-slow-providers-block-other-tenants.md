# H1109: While two tenants' identity provider hangs, another tenant's sign-in waits for seconds.

Status: open
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** Promise 9, "Tenants are apart". keys.md: "A gateway serves 32 sign-ins of a tenant at once". The script's limit of 3 s is its own.
- **What happens.** The third tenant's sign-in takes 7.1 s, against 0.2 s.
- **Cause.** There are 8 threads (`kSignInThreads`), and each tenant may block half.
- **Runs.** 3 of 3. **Fix.** Call providers without blocking a thread, as push does.

**Test.** `tests/finds/clients/slow_providers_block_other_tenants.py`, which is expected to fail.
