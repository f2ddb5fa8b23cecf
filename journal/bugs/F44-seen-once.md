# F44: A tenant's incident cursor shows how many incidents its whole ledger group has had

Status: open

**Found by.** A tester (a model), who saw each of four faults once.

**How it showed.** A bundle that was copied into a folder of mode 0755 left the store readable by all. A server could not be
expelled before its first start. Names could hold U+009B, which a terminal may obey. Those three are mended. The incident cursor
is left: it holds a position in the group's feed, so its steps count other tenants' incidents. It tells nothing of whose or what
they are.

**Cause.** A bundle's subfolders were made with the default mode. An expulsion looked for the server among the registered nodes.

**Fix.** Everything in a bundle is for its owner alone, and a ledger node closes its own folder at each start. `server expel
--unseen` expels a server that has never run a node. Without the flag it is still refused, so that a misspelt name does not pass
for an expulsion. Names may not hold U+0080 to U+009F. The cursor's mend was not tried. Sealing it with a key that all gateways
share would hide the number, but stored plain cursors must still be taken, and a tenant could search with those for its own
incidents' positions. So the mend also needs each group to refuse plain positions past the one that it had at the upgrade.

**Test.** `SetupTest.NothingInABundleIsOpenToOthers` and `Expulsions.AServerThatNeverRanIsExpelledOnlyOnRequest`; a case of U+009B
in `tests/control/commands_test.cc`. `Claims.Open_F44_ACursorDoesNotCountOtherTenantsIncidents` shows what is left.

**Cost.** One new flag. A stored name with such a character is still read, but its chain cannot be applied again under it.
