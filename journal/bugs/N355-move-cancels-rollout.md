# N355: a tap that had moved since the backup cancelled a restore's rollout

Status: fixed

**Found by.** A tester (a model), by reading. Another showed it on the real programs.

**How it showed.** The path switched at once, so packets inside a slow function read `inject`. If a witness of the restored path was off, all packets were lost.

**Cause.** A remembered path counts only until the operator's next change to the chain (N294). A moved tap registers again before it tells what it
remembers, and its new address was taken for such a change.

**Fix.** Only the operator's own change ends that time.

**Test.** `Paths.ATapThatHasMovedCancelsNoRollout`, and `tests/bugs/operator/restore_after_move_skips_rollout.py` also with `--alive --race`.

**Cost.** None.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
