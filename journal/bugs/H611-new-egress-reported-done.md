# H611: A change of an inline chain's egress exits 0 while its exit is cut off, and every packet goes on to the old address.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A new egress exited 0 while the exit was cut off, and every packet went to the old one.

**Cause.** Only taps that were new to the chain were awaited. A new key awaited none.

**Fix.** Every tap is, old and new: [one rule for being in effect](../when-a-change-is-in-effect.md).

**Cost.** More exits of 1 while a tap is down.

**Test.** `InEffect.H611_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
