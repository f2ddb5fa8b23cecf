# H1107: A backup file is enough to make a ten-year admin session on the live cluster, and its keys outlive the manual's remedy (U24).

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A session of ten years was made from the key in a backup. It made an admin key of 3,000 days.

**Cause.** A backup was a copy of every row of group 0, and a session could claim any life.

**Fix.** The gateway takes identity providers and destinations, with their secrets, out of the rows that it passes on. A restore dropped them anyway. The
upgrade replaces every key of sessions, so earlier backups have none that works. So does the expulsion of a gateway or ledger node, which knew them too. No
session counts for over 8 hours from now.

**Cost.** Users sign in again after those events. A backup still has the chains' keys and the export key, which let nobody in.

**Test.** `TwoGateways.H1107_*` and `Upgrade.H1107_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
