# H618: A tenant's former VNI can be given to another tenant as a point's `vni`, and behind cut-off taps the first tenant reads the second's connections.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A chain changed its VNI behind cut-off taps. Another tenant got the old one as a point's `vni`, and the first read its connections.

**Cause.** Only plain points were held until their taps had heard.

**Fix.** A tunnel is held in the same way, against the same tunnel and against a plain point on its interface. See [one rule for being in
effect](../when-a-change-is-in-effect.md).

**Cost.** None.

**Test.** `InEffect.H618_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
