# N410: after an upgrade, a restore locked out a tap that had moved under 0.3.0

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying the fix of N344, which caused it.

**How it showed.** The backup was from before the move, and every machine had restarted. The rightful exit was refused, and its chain got no verdicts.

**Cause.** A certificate of 0.3.0 could undo a restore's stale record only for a process that had run through the restore.

**Fix.** It can also do so for a machine whose cache holds a mark. 0.3.0 gave none, and a refused machine gets none, so a machine that the tap left under 0.3.0 stays refused.
The mark is the node's own word, as was the claim to have run through the restore.

A tap that the upgraded cluster never served before the restore cannot be told from such a machine. It still needs a new bundle, as the refusal says.

**Test.** `EarlierCertificates.ARestartedTapThatWasServedUntilARestoreIsTakenBack`. `tests/bugs/operator/restore_after_upgrade_locks_moved_tap_out.py` needs a build of 0.3.0, so CI does not run it.

**Cost.** None.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
