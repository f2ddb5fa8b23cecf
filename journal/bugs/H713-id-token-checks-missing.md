# H713: An ID token that is also for another audience, or is not valid yet, signs a user in.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** keys.md, "Signing in by OpenID Connect": its Core, section 3.1.3.7, and RFC 7519, section 4.1.5.
- **What happens:** a token with a second audience and no `azp`, or with `nbf` a day ahead, gives a session. It still needs the provider's signature and the nonce, so the risk is small.
- **Cause:** `read_claims` (id_token.cc). **Runs:** 3 of 3. Control passed. **Fix:** refuse both.

**Test.** `tests/finds/clients/id_token_checks_missing.py`, which is expected to fail.
