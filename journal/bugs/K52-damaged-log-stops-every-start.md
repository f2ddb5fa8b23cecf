# K52: a ledger node whose Raft log was damaged stopped at every start, and never set its store aside

Status: fixed

**Found by.** The project's own earlier checks; it was on the list of known bugs.

**How it showed.** "the log of group 0 is damaged", at every start, in `faults --seed 77404`.

**Cause.** The gap came from F107. Only errors that RocksDB reported left the `CORRUPT` mark, and those that Raft or a state machine found
did not.

**Fix.** `View::condemn` leaves the mark. A log with a gap, a state that does not fit its log, and a ledger's or group 0's state that cannot
be loaded all call it. A missing file, and `EIO` from a read, count as damage too. A lock, a permission, a full disk and a later format do
not. A read that meets a missing page does not condemn either: if a bug of ours caused that, each new leader in turn would empty itself.

**Test.** `StoreDamage.AStoreWhoseRaftLogHasAGapIsSetAsideAtTheNextStart`, `AFileThatTheDiskCannotReadSetsTheStoreAside` and
`Limits.AStoreWithAMissingStepIsCondemned`. The fuzz target for commands checks that no command can make a store fail to load, since that
would happen on every replica.

**Cost.** Such a node exits once, and its supervisor's next start sets the store aside.
