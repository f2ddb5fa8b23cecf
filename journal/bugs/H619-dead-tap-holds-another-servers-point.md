# H619: One dead tap keeps a healthy server's given-up interface from the next tenant, and the refusal names the healthy tap.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A healthy server's point stayed held because a witness elsewhere was dead, and the refusal named the healthy tap.

**Cause.** A chain released all that it had given up, or none.

**Fix.** Each entry has the revision that gave it up, and is released by itself: [one rule for being in effect](../when-a-change-is-in-effect.md).

**Cost.** None.

**Test.** `InEffect.H619_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
