# N291: a kernel chain's interfaces went to another tenant while its taps had not heard, and the first tenant read the second's connections

Status: fixed

**Found by.** A tester (a model), on the real programs. Its figures are not our own runs.

**How it showed.** With the edge cut off, a chain was removed and another tenant's was added on the same plain points. When the
cut ended, the first tenant read verdicts on about 2,000 of the other's packets, with their addresses.

**Cause.** The fix of N80 holds back only a VNI, which a plain point ignores.

**Fix.** A chain holds a plain point as it holds its VNI: see [reordering-and-vnis.md](../reordering-and-vnis.md#plain-points). A
tap that is leaving a chain keeps its old settings, so it has not let go before it has left.

**Test.** `Rollout.APlainPointGoesToAnotherTenantOnlyOnceItsTapHasHeard`, and the two tests after it. The tester's script passes.

**Cost.** An interface goes to another tenant about 10 s after a removal, or 3 s after a change. Two tenants can no longer name
one tap's plain point, which had left both unwatched.

**Since then.** The rollout [is gone](../fixed-paths.md), and those tests are now `Path.APlainPointGoesToAnotherTenantOnlyOnceItsTapHasHeard` and the one after it.
