# H1108: A stranger with 40 connections and no credentials keeps all of a tenant's users from signing in (U25).

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** 40 connections with no credentials made 8 of 8 sign-ins get 429.

**Cause.** A tenant's 32 places went to whoever came first.

**Fix.** Sign-ins [wait for a place](../sharing-sign-ins.md), and the address that asks for the fewest goes first.

**Cost.** Behind a balancer that hides addresses, users queue with the stranger, who needs 288 connections to turn one away.

**Test.** `SignIns.H1108_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
