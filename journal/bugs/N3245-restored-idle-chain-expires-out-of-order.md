# N3245: After a backup from 0.5.0 is restored, an idle chain's windows expire out of order, and a read by flow answers 503.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** A cluster of 27175e74 has a retention time, and a chain that has been idle for long enough to close its window. Its backup is restored, and the time is set again.
Once the backup's verdicts have expired, `verdicts?flow=` for one of their flows answers 503, "the ledger's store has a missing or malformed window" (3 runs of 3). Six other kinds of read were right, and no node stopped.
A cluster of 518afbab that was upgraded in place, with its taps left running, and then backed up and restored, did the same (1 run).
With this release's own backup the read works (1 run). It is a regression: 518afbab answered it (1 run).

**Promise.** [Operations](../../docs/reference/operations.md#retention): "A read that reaches erased data says so." The changelog: backups of 0.5.0 "open as they are".

**Cause.** By reading: 0.5.0 aged the window from when it closed. Since [N2841](N2841-retention-keeps-old-verdicts.md) the empty window of the restore's `skip_to` is aged from the chain's last verdict, which is earlier, so it is erased first.
`erase_window` then sets `oldest_sequence` back, into the gap. It stays there until the chain's next window expires.

**The earlier test.** `tests/bugs/operator/restored_idle_chain_expires_out_of_order.py`. It needs a build of 27175e74, which CI lacks.

**Fix.** Only a window that holds verdicts is dated by its last. A restore's gap is dated by the restore, as it was before N2841.

**Test.** `MachineTest.N3245_*`, which we saw fail without the fix. The tester's script passed, and is gone.

**Review of the tests,** by a second model. The deleted script never ran in CI. The new test plays the earlier release's tick, and asserts the cause: `oldest_sequence` never goes back.
