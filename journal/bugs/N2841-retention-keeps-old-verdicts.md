# N2841: A first retention time keeps a chain's last verdicts for that whole time again, however old they are.

Status: fixed

Class: WRONG

**Found by** a tester (a model), at 518afbab.

**How it showed.** Verdicts are kept for ever, which is the default. One chain falls idle, and one is removed. 75 s later `retention 30s` exits 0.
All 25 of their verdicts stay readable, and go only 42 s later. With `30d`, those of a chain that was removed a year ago would stay 30 days more.
It showed in 2 of 2 runs. The control, which sets the time first, passed.

**Promise.** [Operations](../../docs/reference/operations.md#retention): the command "erases older verdicts at once".
[The format](../../src/ledger/README.md#retention): a verdict is kept for the retention time, "and up to about an hour longer".

**Cause.** `expire` closes an open window by age only while its chain has a retention time. `ChainList::close_window` then dates the window by when it closes, not by its last verdict.
By the code an open window holds up to 64 pages, and a restore's `skip_to` dates one anew too.

**The earlier test.** `tests/finds/ledger/retention_keeps_old_verdicts.py`.

**Fix.** A window is as old as its last verdict, whenever it closes. One that closes overdue is erased by the next tick, which follows at once.

**Test.** `MachineTest.N2841_*`, which we saw fail without the fix. The tester's script passed, and is gone.
