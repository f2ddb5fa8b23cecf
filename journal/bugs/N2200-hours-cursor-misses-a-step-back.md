# N2200: A reader that polls `/hours` by cursor misses what is counted while the leader's wall clock is back in an earlier hour

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in the simulator, while fixing N2023.

**How it showed.** After a first read, the ledger's clocks went back an hour, and two tampered blocks were saved. The read with the cursor lacked them.

**Cause.** The cursor is an hour's number, and hours are numbered by the leader's wall clock.

**Design, not tried.** Each part of an hour has its `last_sequence`. Let the last page's cursor also hold the list's end, and give every hour that has grown
past that. The query and the answer each need a field for it.

**What closed it.** The design above. A cursor has a third number, and one of 0.5.0 is still taken. A poll that has news scans the keys of the chain's hours.

**Test.** `Hours.N2200_*`. We saw it fail without the fix.
