# H712: A user whose subject or address has over 64 bytes cannot sign in.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A user whose subject had over 64 bytes got 401.

**Cause.** It was held to the limit for the cluster's own names.

**Fix.** It may have 255 bytes.

**Cost.** None.

**Test.** `IdTokens.H712_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
