# H1109: While two tenants' identity provider hangs, another tenant's sign-in waits for seconds.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** While two tenants' provider hung, a third's sign-in took 7 s.

**Cause.** Each call blocked one of eight threads, and a tenant could have half.

**Fix.** [Calls block no thread](../sharing-sign-ins.md).

**Cost.** The system's authorities are read from its bundle alone, and not from its folder.

**Test.** `Fetcher.H1109_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
