# N2046: `init --bundles` into a used folder leaves the authority's private key in the bundle of a host that is no longer a ledger machine.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs.

**How it showed.** Promise 10, and install.md: only the set-up folder and ledger nodes hold that key. Every runbook writes into `new-bundles`, and none says to delete it.
After a ledger node's host had gone to an edge server, that server's new bundle still held `identities/ledger-4.signing-key`, a copy of `ca.key`. It showed in 2 of 2 runs
on 2904ccd1, and 1 of 1 on 27175e74. The control passed once on each.

**Cause.** A bundle was written over whatever its folder held.

**Fix.** Its identities and seeds are removed first.

**Test.** `SetupTest.N2046_*`. The tester's script passes, with and without `--control`.
