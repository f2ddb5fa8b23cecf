# H625: An expelled server's old certificate can keep closing the connections of the rebuilt server of that name.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** An expelled server's certificate opened idle connections, and so closed those of the rebuilt server.

**Cause.** A node shared its connections out by the server's name alone.

**Fix.** Certificates that it refuses have a share of their own, of memory too.

**Cost.** None.

**Test.** `NetRuntimeTest.H625_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
