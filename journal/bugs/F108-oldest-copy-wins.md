# F108: `restore --in-place` kept the oldest copy if its clock was fast, or if the command was run again

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** Verdicts and a tenant that four copies held were gone.

**Cause.** The winner was the replica with the latest stamp, which came from its machine's clock and from how much it had applied.

**Fix.** The clock now only raises the term, which has no say in whose log is best. Running it again changes nothing else:
[restoring-by-election.md](../restoring-by-election.md).

**Test.** `Restores.InPlaceKeepsTheNewestCopyWhateverTheClocksAndHoweverOftenItRuns` and
`Schedule.RestoredDisksElectTheBestLogWhateverTheirClocks`. Both of the tester's scripts pass.

**Cost.** A fast clock still lengthens the span of the `verdicts_lost` record. A slow one is no longer refused.

**Since** [a restore founds a new incarnation](../incarnations.md), that code and its tests are gone. The case is now guarded by `test_stores_restore_all_that_was_shown_though_one_is_old` in `tests/setup/recovery_check.py`, and `RestoreTest.OneThatWasKilledAmongItsRenamesIsFinishedByTheNextSetUp`.
