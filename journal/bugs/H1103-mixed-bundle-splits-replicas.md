# H1103: A bundle that is half copied over an earlier restore's gives one replica other data, so verdicts vanish when it leads, while status says healthy.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** Promise 5: "A replica with an old or empty disk catches up before it votes or answers."
- **What happens.** One machine of five has an earlier restore's bundle, never started. The last restore's is copied over it, but for `seed-1`. The node starts and counts as healthy. When it leads, 4 of 6 verdicts are missing, all tampered, and `status` says `healthy`. Other leaders show all 6.
- **Cause.** `seed-GROUP` files do not name their restore, and `import_group` takes any whole one. Founders all begin at the same index and term, so Raft sees no difference.
- **Runs.** 3 of 3. **Fix.** Put each import's hash in `seed`.

**Test.** `tests/finds/ledger/mixed_bundle_splits_replicas.py`, which is expected to fail.
