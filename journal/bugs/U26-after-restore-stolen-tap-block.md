# U26: After a restore a stolen tap can block 10,000 unused VNIs, since its report is believed.

Status: open
Class: SECURITY

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

After a restore a stolen tap can block 10,000 unused VNIs, since its report is believed. Promise 10 gives it no power over the cluster.

**What was tried.** A developer (a model) let a tap's word bind only the chains through that tap. That is safe for packets, since each tap also refuses such a VNI itself. But the VNI of a lost
chain that still runs could then go to another tenant elsewhere, and that chain could never be added again. `Changeovers.ALostChainRunsUntilItsTenantHasItAgain` failed, and the change was undone.

**What is left to try.** The cluster could seal each pair of tenant and VNI that it gives a tap, with a key that restores keep, and believe only sealed reports. Caches of earlier releases have no seals.

**Test.** `Changeovers.Open_U26_*`, which is expected to fail. Its taps are honest, but the cluster has only their word.
