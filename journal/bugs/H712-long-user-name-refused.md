# H712: A user whose subject or address has over 64 bytes cannot sign in.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** keys.md: "Each gets the greatest scope that a claim of their ID token is granted". OpenID Connect allows a subject of 255 characters.
- **What happens:** 401, "the user's name is longer than 64 bytes". **Cause:** `user_of` (gateway/sign_in/id_token.cc) uses `check_name`.
- **Runs:** 3 of 3. Control passed. **Fix:** allow 255 bytes.

**Test.** `tests/finds/clients/long_user_name_refused.py`, which is expected to fail.
