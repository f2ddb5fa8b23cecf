# H722: An audit entry leaves out all but the first 20 items of a list, though it is far under its 1,000 bytes.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** The 21st allowed receiver was missing from an entry of 456 bytes.

**Cause.** Lists were cut at 20 items.

**Fix.** They are cut at 250, which always fill the 1,000 bytes.

**Cost.** None.

**Test.** `OperatorApi.H722_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
