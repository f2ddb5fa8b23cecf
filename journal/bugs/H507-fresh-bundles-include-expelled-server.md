# H507: After a restore, init --bundles makes a bundle for an expelled ledger server, with the new authority's private key in it.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** docs/backup.md, "Restoring": "Bundles last a week; `init --bundles` makes fresh ones. A server that the backup or the set-up folder knows to be expelled gets no bundle".
- **What happens.** `restore` names the expelled ledger server as out, and advises `init --bundles`. With the same settings file, that writes the server a bundle whose `signing-key` is the new `ca.key`, and says "Copy each folder ... to its machine". It takes an operator who left the server in the settings. The bundle was not started.
- **Runs.** 3 of 3. The control passes. 207f277 was not tried.

**Cause.** Only `restore` left the expelled out, and it kept no record of those whom only the backup knew.

**Fix.** It adds them to the folder's bars, and no bundle has a barred node. `init` names them.

**Test.** `RestoreTest.H507_*`. The tester's script passes, with and without `--control`.
