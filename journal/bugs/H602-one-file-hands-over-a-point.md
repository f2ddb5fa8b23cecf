# H602: One chain file can hand an interface from one tenant to another while its taps are cut off, and the first tenant then reads the second's connections.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** One file moved a tenant off an interface and gave it to another, while its taps were cut off. The first then read the second's connections.

**Cause.** A place counted as given up only once the command that gave it up was over.

**Fix.** The places that a command gives up are held against that same command. See [one rule for being in effect](../when-a-change-is-in-effect.md).

**Cost.** A handover takes two commands.

**Test.** `InEffect.H602_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
