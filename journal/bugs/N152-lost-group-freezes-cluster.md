# N152: after a restore from one surviving store, no chain could ever be added

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** With seven ledger nodes the store lacked one group, and every `chain apply` that added a chain failed. No
replica moved either. 9bb1a7a added the chain.

**Cause.** The fix of F6 caused it. Group 0 waited to hear every group's highest chain id, and that group could never have a
leader.

**Fix.** The wait ends after 60 pulses. They are in the replicated state, where a wall clock would have brought skew back. A group
that is still unheard gets no new chain and no move.

**Test.** `Commands.AGroupThatARestoreLostDoesNotKeepChainsOutForGood`. The tester's script waits only 15 s, so it still reports
the refusal.

**Cost.** An id that only the unheard group knows can be given again after that time. The new chain's verdicts lie in another
group, and reads check the tenant.
