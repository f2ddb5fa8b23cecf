# H612: A chain that is added or moved through a tap of an expelled server is reported ready, and then carries nothing or gets no verdicts.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A chain that was added or moved through an expelled server's exit was called ready.

**Cause.** The wait passed over nodes that the cluster refuses, and nothing refused such a tap.

**Fix.** It is refused where it is new to a chain, and named where the chain has it already: [one rule for being in effect](../when-a-change-is-in-effect.md).

**Cost.** None.

**Test.** `InEffect.H612_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
