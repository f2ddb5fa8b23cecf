# H507: After a restore, init --bundles makes a bundle for an expelled ledger server, with the new authority's private key in it.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** docs/backup.md, "Restoring": "Bundles last a week; `init --bundles` makes fresh ones. A server that the backup or the set-up folder knows to be expelled gets no bundle".
- **What happens.** `restore` names the expelled ledger server as out, and advises `init --bundles`. With the same settings file, that writes the server a bundle whose `signing-key` is the new `ca.key`, and says "Copy each folder ... to its machine". It takes an operator who left the server in the settings. The bundle was not started.
- **Cause.** Only `leave_out_expelled` in src/setup/recovery/restore.cc filters the nodes. `set_up_locked` and `write_bundles` in src/setup/setup.cc take all of the settings.
- **Runs.** 3 of 3. The control passes. 207f277 was not tried.
- **Fix.** Have `restore` write the backup's expulsions into the folder's bars, and `init` pass over barred servers and name them.

**Test.** `tests/finds/ledger/fresh_bundles_include_expelled_server.py`, which is expected to fail.
