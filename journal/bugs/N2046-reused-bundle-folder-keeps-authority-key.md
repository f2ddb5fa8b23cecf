# N2046: `init --bundles` into a used folder leaves the authority's private key in the bundle of a host that is no longer a ledger machine.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs.

**How it showed.** Promise 10, and install.md: only the set-up folder and ledger nodes hold that key. Every runbook writes into `new-bundles`, and none says to delete it.
After a ledger node's host had gone to an edge server, that server's new bundle still held `identities/ledger-4.signing-key`, a copy of `ca.key`. It showed in 2 of 2 runs
on 2904ccd1, and 1 of 1 on 27175e74. The control passed once on each.

**Cause.** Only read. `write_bundle` writes over the old folder, and removes nothing of nodes that have left the host. By the same code a restore's `seed-0`, with the
chains' keys, would stay.

**Test.** `tests/finds/operators/reused_bundle_folder_keeps_authority_key.py`, which is expected to fail.
