# F44: A tenant's incident cursor showed how many incidents its whole ledger group had had

Status: fixed

**Found by.** A tester (a model), who saw each of four faults once.

**How it showed.** A bundle that was copied into a folder of mode 0755 left the store readable by all. A server could not be
expelled before its first start. Names could hold U+009B, which a terminal may obey. The incident cursor
held a position in the group's feed, so its steps counted other tenants' incidents. It told nothing of whose or what they were.

**Cause.** A bundle's subfolders were made with the default mode. An expulsion looked for the server among the registered nodes.

**Fix.** Everything in a bundle is for its owner alone, and a ledger node closes its own folder at each start. `server expel
--unseen` expels a server that has never run a node. Without the flag it is still refused, so that a misspelt name does not pass
for an expulsion. Names may not hold U+0080 to U+009F.

A cursor's positions are now sealed with a key that all gateways share. Stored plain cursors must still be taken, and a tenant could search with those for its own incidents' positions.
So a group refuses a plain position past the one that it had a week after its upgrade, which leaves time to upgrade the gateways; a new group takes none. A plain position is given back plain until the
feed passes it, or a tenant could have its guesses sealed. The key comes from the export key, which the cluster's seed now makes, so that no first read finds it missing.

A cursor, like the id of a `settings_changed` incident, still shows group 0's revision. That counts the operator's and the controller's changes, and no tenant's traffic.

**Test.** `SetupTest.NothingInABundleIsOpenToOthers` and `Expulsions.AServerThatNeverRanIsExpelledOnlyOnRequest`; a case of U+009B
in `tests/control/commands_test.cc`; `Claims.ACursorDoesNotCountOtherTenantsIncidents`; `Cursors.PlainOnesAreTakenForAWeekAfterAnUpgradeAndThoseGivenByThenForGood`.

**Cost.** One new flag. A stored name with such a character is still read, but its chain cannot be applied again under it. A cursor has 33 characters for each group, and a gateway of an earlier release refuses it.
