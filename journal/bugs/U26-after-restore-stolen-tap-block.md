# U26: After a restore a stolen tap can block 10,000 unused VNIs, since its report is believed.

Status: fixed
Class: SECURITY

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

After a restore a stolen tap can block 10,000 unused VNIs, since its report is believed. Promise 10 gives it no power over the cluster.

**What was tried.** A developer (a model) let a tap's word bind only the chains through that tap. That is safe for packets, since each tap also refuses such a VNI itself. But the VNI of a lost
chain that still runs could then go to another tenant elsewhere, and that chain could never be added again. `Changeovers.ALostChainRunsUntilItsTenantHasItAgain` failed, and the change was undone.

**What is left to try.** The cluster could seal each pair of tenant and VNI that it gives a tap, with a key that restores keep, and believe only sealed reports. Caches of earlier releases have no seals.

**The earlier test.** `Changeovers.Open_U26_*`, which is expected to fail. Its taps are honest, but the cluster has only their word.

**What closed it.** The seals. A tap gets one with each chain, keeps it with the VNI, and shows it after a restore. A report with no good seal binds only the chains through that tap.
So a stolen tap can keep only the VNIs that it was really given. The cost: a VNI that a tap last had under 0.5.0 is kept only at that tap.

**Test.** `Changeovers.U26_*` puts a false VNI in a tap's cache. We saw it fail without the fix. The earlier test had honest taps, and asked the opposite of `AVniThatWasGivenOutAndUpSinceGoesToNoOtherTenant`.

**Review of the tests,** by a second model. The old test was wrong: its tap had truly been given the VNI, so it asked for a VNI to change tenants. The new one forges a report, which is this bug, and checks both sides.
