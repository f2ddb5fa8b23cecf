# H1103: A bundle that is half copied over an earlier restore's gives one replica other data, so verdicts vanish when it leads, while status says healthy.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** Promise 5: "A replica with an old or empty disk catches up before it votes or answers."
- **What happens.** One machine of five has an earlier restore's bundle, never started. The last restore's is copied over it, but for `seed-1`. The node starts and counts as healthy. When it leads, 4 of 6 verdicts are missing, all tampered, and `status` says `healthy`. Other leaders show all 6.
- **Runs.** 3 of 3.

**Cause.** An import did not say which restore had written it.

**Fix.** The seed has each import's sum, and a node checks them all before it sets anything aside.

**Cost.** A founder reads its imports twice.

**Test.** `RestoreTest.H1103_*`. The tester's script passes, with and without `--control`.
