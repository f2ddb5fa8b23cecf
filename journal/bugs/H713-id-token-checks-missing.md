# H713: An ID token that is also for another audience, or is not valid yet, signs a user in.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A token with a second audience and no `azp`, or with `nbf` a day ahead, gave a session.

**Cause.** Neither was checked.

**Fix.** Both are refused. `nbf` gets the same minute of slack as `exp`.

**Cost.** None.

**Test.** `IdTokens.H713_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
