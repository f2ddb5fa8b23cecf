# N23: the costliest command that a server may send held a ledger node's thread for about 0.3 s, and could force an election

Status: fixed

**Found by.** Me, in measuring what the new limits still allow.

**How it showed.** A server appended 20,000 verdicts at a time to its own chain, each of a new flow far from the others and each an incident
of its own. Such a command took 250 to 340 ms of CPU to apply. With five ledger nodes sharing four cores of a busy machine, both groups had
an election by the fifth command. Nothing was lost. Another tenant's slowest read took 0.97 s, and 1 of its 216 reads was behind. The script
did not follow the new leader.

**Cause.** A command is applied in one turn, and followers wait 275 to 550 ms for their leader. Such a verdict changes three or four rows,
where most change none.

**Fix.** Before a process applies 64 KiB of commands or more, it tells the followers of every group that it leads to wait longer: 25 ms for each 8 KiB, and
1 s at most. The costliest verdicts for their bytes need under half of that. The thread is still held for the 0.3 s, and commands of tenants with much to write take turns, so a
neighbour's read waits for about one of them.

| Also weighed | Why not |
|---|---|
| A lower limit on weight | It would cap an honest chain, which has one batch on its way at a time: 500,000 live flows need about 15,000 verdicts in each. |
| A weight that counts rows | The verifier must know it as it judges, and then every verdict still has its connection, so all would weigh as the worst. |
| Apply a command over several turns | The one write of 60,000 rows would be left. |
| Heartbeats from another thread | A leader whose main thread hangs would never be replaced, and the simulator has one thread. |

On the real programs, one server appended 13,000 such verdicts at a time (546 KB), 30 times over, with five ledger nodes on three cores of a busy machine. Before the fix there was an election at the 30th, and 1
of a neighbour's 46 reads was behind. After it there was no election, and no read was behind; the slowest took 0.48 s.

**Test.** `HostTest.ALeaderThatAppliesALargeCommandKeepsAllItsGroups` and `HostTest.ALeaderThatDiesOverALargeCommandIsStillReplaced`.
`Limits.NoCommandHoldsTheThreadForLongerThanItsFollowersAreToldToWait` replaces the open test, which asked for fewer rows: it holds the same count of rows against the longer wait.

**Cost.** A leader that dies while it applies a large command is replaced up to 1 s later. One new Raft message, which earlier releases ignore.
