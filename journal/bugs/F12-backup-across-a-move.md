# F12: A backup across a replica's move restored to a group with no leader

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** A node was drained between the copies of group 0 and group 1. After the restore group 1 never elected.

**Cause.** Group 0's copy listed the old members, and the group's own the new. The newcomer erased its replica, since group 0 did
not list it, and the group waited for that vote.

**Fix.** After a restore, a group keeps its replicas until it has a leader. Group 0 then adopts that leader's voters. Making the
backup consistent would not have helped backups that exist already, or copies of disks.

**Test.** `BackupsAcrossAMove`. We first counted on `BackupsInTurmoil`, but its 24 seeds passed with the fix taken out.
The tester's script passes.

**Cost.** No replica moves until every group has been heard. If group 0 was not restored, a member that it no longer lists still
leaves, and must be written off.

**Since** [a restore founds a new incarnation](../incarnations.md), that code and its tests are gone. The case is now guarded by `Incarnations.HaveTheNodesOfTheSettingsAndTheTapsThatChainsName`.
