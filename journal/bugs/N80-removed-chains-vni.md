# N80: a removed chain's VNI went to another tenant while a tap had not heard, and its packets went to the old egress

Status: fixed

**Found by.** A tester (a model), on 9bb1a7a. Its figures are not our own runs.

**How it showed.** With the exit cut off, all 2,401 of the new tenant's packets reached the old tenant, in 25 of 26 runs.

**Cause.** A removal waited for the tagger and the verifier alone. Taps route by the VNI.

**Fix.** A chain holds a VNI that it has given up until each of its taps has confirmed that, or has been removed. See
[reordering-and-vnis.md](../reordering-and-vnis.md).

**Test.** `Rollout.ARemovedChainsVniIsFreeOnlyOnceEveryTapHasHeardOrIsGone`.

**Cost.** A dead tap keeps its chains' VNIs from reuse until `node remove`. The refusal names the taps. A chain's record has a new
field.

**Since then.** A VNI [stays with its tenant](../fixed-paths.md). The test is now `Path.ARemovedChainsVniIsFreeOnlyOnceEveryTapHasHeardOrIsGone`.
