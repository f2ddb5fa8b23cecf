# N7701: Once, on a starved machine, a reader who resumed after a restore got packets of a flow that it had been shown before the loss.

Status: open
Class: TEST

**Found by.** A developer (a model), in one run of `LedgersAreRestored` at a load of 120 on 32 cores.

**How it showed.** In `test_a_backup_restores_every_ledger_twice`, the resumed verdicts and the shown ones shared a flow. The `verdicts_lost` record was there, and covered the lost verdicts. Three more runs passed, at a like load.

**Cause.** Not traced, and the verdicts were not kept. The test restarts the ledgers and the taps together. If a block was told twice, the class is WRONG.

**Test.** That one, unchanged.
