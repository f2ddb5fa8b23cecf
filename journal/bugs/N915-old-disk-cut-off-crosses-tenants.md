# N915: A tap with an old disk can cross tenants on a VNI that an earlier release gave to a second tenant.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model) foresaw it, and a developer (a model) ran it.

**How it showed.** As [N914](N914-old-disk-crosses-tenants.md), with the only ledger paused. From 0.6 s after its start the exit sent the new tenant's packets to the former one.

**Cause.** Promise 8 makes a cut-off tap forward by its disk, and nothing on a disk shows that it is old.

**What was tried.** No fix in the tap is possible: an old disk and a long stop look the same to it, and packets carry only the VNI. The cluster could refuse for good to give a VNI to another tenant on an inline tap that has had it. That needs a lasting record of every such VNI, and ends the documented freeing of VNIs. It was not built.

**Fix.** [An inline path never changes](../fixed-paths.md).

**The earlier test.** `tests/bugs/verdicts/old_disk_exit_crosses_tenants.py` and `Commands.N915_AVniNeverGoesToAnotherTenant`.

**Reopened.** This entry was "the same as N914, with the cluster unreachable", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A tap with an old disk can still cross tenants on a VNI that an earlier release had given to a second tenant.

**Why it may be a limit.** A tap must forward by an earlier release's cache at its first start after the upgrade, with the cluster unreachable too. An old image of its disk looks just the same.
`Upgrade.Open_N915_*` shows what is left, and is expected to fail.

**It is no limit.** A second model agrees that the tap cannot tell. But the cluster can: at the upgrade, `note_vni_owners` walks every chain that ever had each VNI, so it sees which live inline chains are on one that another tenant had.
The upgrade could name those, and not count as complete until each has a successor on a fresh VNI. An old disk then gets no packet of the second tenant. Today the operator is told nothing. This was read, and not built.

**What closed it.** That was built. The upgrade notes each VNI that an inline chain of another tenant once had. No new inline chain may take it, and `status` is `degraded`, with their names, until each chain on one has had a successor.
Only the operator can switch a sender to another VNI, so that is a step of the upgrade. The cluster cannot know of a former chain whose record retention has freed.

**The earlier test.** `Upgrade.N915_*`, which we saw fail without the fix. It replaces the test that was expected to fail, which asked the tap to tell an old disk from a long stop.

**Reopened** by a second model, from reading. The old test asked what no tap can know, so it was rightly replaced. But the fix names only the chains whose VNI's former record still exists. If retention has freed that, `status` is healthy and the tenants can still be crossed.
A fix is to name every inline chain from before the upgrade, unless the cluster can show that it has freed no record. No test shows what is left.
It was found as: "A tap with an old disk can still cross tenants on a VNI that an earlier release had given to a second tenant."

**What closed it again.** Records have been freed only since 0.5.0, which checked each new chain against them first. So a freed record can hide a hand-over only from a chain that is older, and those are known by a first change with no author.
The upgrade now names each such inline chain if another tenant has had a chain freed. Reading showed a second gap: before 0.5.0 a chain's VNI could be changed, and only its history says so. Then every other tenant's inline chains are named.

Our first try named all inline chains whenever another tenant had freed a chain or lost some history. In the test that was 2,500 successors for chains that could not be at fault, so we narrowed it.

**Cost.** A named chain may be innocent. A chain that 0.5.0 took from its settings file at the first start has no author either, and counts as old.
The cluster has no trace of a change of VNI that has left its chain's last 64 changes.

**Test.** `Upgrade.N915_*`. We saw the first forms of the two new ones fail without the fix. They replace the one that was expected to fail, whose freed record had no tenant, as none really does.

**Reopened** by a second model, from reading. The replaced test was wrong, since a freed chain's tenant has `last_freed`, and the two new ones are as strict. But three cases are left, in each of which `status` is healthy.
A change of VNI may have left its chain's 64 changes, or have gone with a freed record after a chain of 0.5.0 took the former VNI. And an old chain with 64 changes under 0.5.0 has an author in its first, so it passes for new.
The first try mended these, and a cost in successors is no reason to drop it. It could be kept to clusters that ran a release before 0.5.0. No test shows what is left.

**What closed it at last.** The first try is back, for clusters that may have run a release before 0.5.0. One that began with 0.5.0 is known by its revision, which has not leapt, or by its first chain's author.
`Upgrade.N915_OrHasLostPartOfItsHistory` and `N915_NamesNoChainIfPathsWereAlwaysFixed` are new, and were not run without the fix. A second model saw that our first form of it went by `last_dropped`, which no release has stored. It now goes by a full history.

**Review,** by a second model. It holds, by reading. A full history stays full, so the three cases are named. The changed test of a freed chain now expects every chain, and a new one guards the clusters that need none named.
