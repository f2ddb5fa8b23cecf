# N1564: under load, a handoff changes a finding's other readings or its block

Status: open
Class: WRONG

**Found by.** CI, and a developer (a model).

**How it showed.** `Failover.VerdictsSurviveACrashAndADisturbedMove` failed in 30 of 40 copies that ran at once, and fails now and then in the suite. Mostly a `drop` gains `or modify` after a handoff: in one block, 18 of 22 runs had that, and none the reverse.
More rarely strays change their order, or a block that was `tampered` is `clean` beside a new stray.

**Cause.** Not traced. `Readings::of_missing` adds that reading if `last_stranger >= half.from`. A new owner's wider clock bounds may flip that, or the checkpoint may. Print both in a failing run.

**What was tried.** Counting an added reading as marginal. A reviewer (a model) refused that, since the test is not shown to be wrong, and it was undone.

**Test.** That one, unchanged. It is not marked as open, since it often passes.
