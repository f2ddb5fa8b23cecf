# H1108: A stranger with 40 connections and no credentials keeps all of a tenant's users from signing in (U25).

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** keys.md: each user "gets the greatest scope" that is granted. It admits "a stranger's flood".
- **What happens.** With a provider that takes 1 s, 40 connections that ask at most once a second make 8 of 8 sign-ins get 429.
- **Cause.** `SignInApi::sign_in` has 32 places for all callers, and each first step calls the provider.
- **Runs.** 3 of 3. **Fix.** Cache the provider's settings, and share the places by address.

**Test.** `tests/finds/clients/stranger_blocks_sign_in.py`, which is expected to fail.
