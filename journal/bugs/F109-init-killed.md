# F109: `init --bundles`, killed midway, was not mended by running it again

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** Killed while it copied a store, it failed ever after. Killed between a ledger node's certificate and its
signing key, it never wrote the key.

**Cause.** Moving a store is not one step, and a certificate alone counted as up to date.

**Fix.** Bundles are now plain copies, which can be made again (F1). A ledger node's certificate counts only with the right
signing key beside it, and the key is written first. We looked for the same in `--new-authority`, which could leave certificates
of two authorities. It now leaves a mark until it is done, and any later `init` or `up` finishes the job.

**Test.** `SetupTest.ARunThatWasCutShortAmongTheCertificatesIsMended`. The tester's script passes in both forms. We also killed
`init` at 43 of its renames, copies, syncs and new folders. Each time a second run gave a healthy cluster.

**Cost.** None.
