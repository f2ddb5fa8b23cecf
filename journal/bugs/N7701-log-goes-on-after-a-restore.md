# N7701: Once, on a starved machine, a reader who resumed after a restore got packets of a flow that it had been shown before the loss.

Status: open
Class: WRONG

**Found by.** A developer (a model), in one run of `LedgersAreRestored` at a load of 120 on 32 cores.

**How it showed.** In `test_a_backup_restores_every_ledger_twice`, the resumed verdicts and the shown ones shared a flow. The `verdicts_lost` record was there, and covered the lost verdicts. Three more runs passed, at a like load.

**Cause.** Not traced, and the verdicts were not kept. The test restarts the ledgers and the taps together. If a block was told twice, the class is WRONG.

**Test.** That one, unchanged.

**Its class was TEST** until a review of 144d76e4 (by a model, from reading). After a restore a reader got packets of a flow that it had been shown before. If a block was told twice, it breaks promise 2. Filed as a gap of the tests.
Its plan, which is untried: Keep both lists when the test fails, and compare by flow and block; look first for a stray of the old log, since all its strays share one flow.
