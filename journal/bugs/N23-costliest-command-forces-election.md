# N23: the costliest command that a server may send holds a ledger node's thread for about 0.3 s, and can force an election

Status: open

**Found by.** Me, in measuring what the new limits still allow.

**How it showed.** A server appended 20,000 verdicts at a time to its own chain, each of a new flow far from the others and each an incident
of its own. Such a command took 250 to 340 ms of CPU to apply. With five ledger nodes sharing four cores of a busy machine, both groups had
an election by the fifth command. Nothing was lost. Another tenant's slowest read took 0.97 s, and 1 of its 216 reads was behind. The script
did not follow the new leader.

**Cause.** A command is applied in one turn, and followers wait 275 to 550 ms for their leader. Such a verdict changes three or four rows,
where most change none.

**Fix.** None beyond the limit on weight, which cut the most verdicts in a command from over a million to 20,000. A lower limit would cap an
honest chain, which has one batch on its way at a time: 500,000 live flows need about 15,000 verdicts in each. A weight that counts rows
must be known to the verifier as it judges, since a batch and its mark are saved together. Applying a command over several turns would leave
the one write of 60,000 rows. Heartbeats from another thread would end it, and are the thing to try.

**Test.** `Limits.Open_N23_NoCommandThatIsLetInHoldsTheThreadForAnElection`, expected to fail. It counts rows, not time.

**Cost.** None.
