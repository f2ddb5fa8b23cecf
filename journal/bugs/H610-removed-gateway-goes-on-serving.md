# H610: A removed gateway that shares its server with another gateway goes on reading and serving new verdicts, and stays listed.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A removed gateway that shared its server with another went on serving new verdicts, and stayed in the folder's list.

**Cause.** Ledger nodes go by the server's certificate, and the gateway took its refusal for an outage. The cluster did not know which port was whose.

**Fix.** A gateway that group 0 refuses serves nobody. Gateways register their HTTP ports, and the folder keeps only the others' addresses.

**Cost.** None.

**Test.** `Access.H610_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
