# H711: A gateway that is cut off from the controller lists old keys and destinations as current, with no warning.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** 40 s after a key and a destination were added, a gateway that was cut off listed neither, and gave no warning.

**Cause.** As for [H1106](H1106-stale-chain-list-undoes-change.md), with no bound on the age.

**Fix.** The same, also for `GET /v1/sign-in`.

**Cost.** The same.

**Test.** `TwoGateways.H1106_H711_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
