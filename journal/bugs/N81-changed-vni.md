# N81: a chain's old VNI went to another tenant at once, and its packets went to the first tenant

Status: fixed

**Found by.** Two testers (models), each by itself, on 9bb1a7a. Their figures are not our own runs.

**How it showed.** With an edge server paused for 2 s, 601 of 1,500 packets crossed. With an exit cut off, 300 of 300.

**Cause.** A change of `vni` freed the old one in the same command.

**Fix.** As N80, and 3 s more for packets that are still inside a function. See
[reordering-and-vnis.md](../reordering-and-vnis.md).

**Test.** `Rollout.AChangedVniIsFreeOnlyOnceEveryTapHasHeard`.

**Cost.** An old VNI is free after about 3 s, not at once.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
