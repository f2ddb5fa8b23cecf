# H622: A command sent with the old operator's token takes effect after that token has ended, so two rotations at once both succeed and one new token is dead.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** Two `rotate-operator-token` at once both exited 0, and one of the new tokens was dead.

**Cause.** As for [H702](H702-withdrawn-key-makes-key.md).

**Fix.** The same. The second gets 401.

**Cost.** None.

**Test.** `TwoGateways.H622_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
