# H601: A `chain apply --wait` that failed because a tap has not heard succeeds when it is run again, so the sender is switched to a chain that delivers nothing.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** `chain apply --wait` exited 1 and named a cut-off exit. Run again, it exited 0, and the chain delivered nothing.

**Cause.** An unchanged chain awaited nobody.

**Fix.** A command names its chains, and the leader works out who has yet to hear: [one rule for being in effect](../when-a-change-is-in-effect.md).

**Cost.** A repeat can take 6 s too.

**Test.** `InEffect.H601_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
