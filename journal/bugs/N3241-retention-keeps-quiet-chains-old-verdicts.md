# N3241: A first retention time keeps a quiet chain's verdicts from an earlier release, however old, as long as the newest of those.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** Verdicts are kept for ever, which is the default. A chain has a few, falls idle for about a minute, and has one more. `retention 20s` then exits 0, and all the old ones stay (2 runs of 2).
In the run that was timed they went after 30 s. With `30d`, a verdict from a year ago would stay 30 days more. If the chain stays idle they go at once (1 run). 518afbab has it too.

**Promise.** [Operations](../../docs/reference/operations.md#retention): the command "erases older verdicts at once". [The format](../../src/ledger/README.md#retention): a verdict is kept "up to about an hour longer".

**Cause.** It is what [N2841](N2841-retention-keeps-old-verdicts.md) left. `expire` closes a window by age only while its chain has a retention time, so until then one window may span months. It is erased whole, by the age of its last verdict.

**The earlier test.** `tests/bugs/operator/retention_keeps_quiet_chains_old_verdicts.py`.

**Fix.** A verdict goes into a new window if the open one is an hour old, with or without a retention time.

**Cost.** A chain that is kept for ever now has a window for each hour in which it has verdicts, as it would with any retention time. A window that an earlier release left open is still erased whole.

**Test.** `MachineTest.N3241_*`, which we saw fail without the fix. The tester's script asked for a minute, where the promise is about an hour, so this replaces it.

**Reopened** by a second model, from reading. The script was wrong to ask for a minute, since the format's page allows an hour, and the new test is right. But every window that 0.5.0 left open still spans all its months, so an upgraded cluster has the bug as it was found.
That release has the time index, by which such a window could be cut. No test shows what is left.

**Test of what is left.** `MachineTest.Open_N3241_*`, which is expected to fail.

**What closed it.** Every 10 minutes a tick asks the time index whether a chain has a verdict that is over an hour overdue, which no window of this release has. If so, all that arrived before the retention time expire, and their whole pages go. A page that also has later verdicts goes with its window.

- The plan said that `erase_verdicts` could stop part way. It can, but it takes each flow that it meets out of the window's index, so the verdicts that stay could not have been found by flow. The trim reads the rest of the window, and spares their flows.
- A row of the time index may straddle the cut. Erasing it would make the next trim take too much, so an expiring window now erases only its own rows.
- It rounds towards keeping: by the index's second, and a verdict from before the index counts as arriving with the first indexed one. Its only date is its tagger's, by which nothing may be erased. So those of 0.4.0 and earlier stay until the retention time has passed since the upgrade.

**Test.** `LongWindows.N3241_*`. The open test had a verdict from before the index, and that is now tested to stay. The archives in `tests/released` span a minute of the ledger's clock, so they cannot show a trim.
