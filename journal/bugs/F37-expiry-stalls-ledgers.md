# F37: retention stalled the ledger nodes and forced elections, with no fault

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** With two million old verdicts of a chain with a flow for each connection, every replica stood still for about a second at
a time.

**Cause.** A tick erased whole windows, of up to a million verdicts, and its budget counted verdicts as if erasing one cost no more than
decoding it. Each flow has rows of its own.

**Fix.** A tick changes about 4,000 rows. A window vanishes for readers at once, and its row of age says how far the erasing has come. A
replica also lets other work in after each 4,000 rows that it applies, so one that is catching up does not run many ticks in one turn.

That second budget first counted a command's bytes heavily, so that commands of 300 KB went one to a turn.
`BusyLedger.ATenantThatFloodsFromManyVerifiersWaitsAlone` then failed for 5 of 16 seeds, against none. I did not trace why. With written
bytes counted at 256 to a row it passes for 32 of 32.

**Test.** `Expiry.ALargeWindowGoesInManySmallTicksThroughRestarts` and
`HostTest.OtherWorkGetsATurnBetweenCommandsThatWereCommittedTogether`. In the tester's script the slowest read took 0.05 s, with no
election.

**Cost.** A backlog takes up to a hundred small log entries a second to erase. A replica that applies an earlier release's tick after the
upgrade erases less in it than its peers did, and catches up in later ticks; it may also close an idle chain's window a tick later.
