# N412: streams and incidents hid a removed chain's lost verdicts

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying the fix of N357.

**How it showed.** After a restore had lost a tampered verdict, `observe --follow --all` and `incidents --all` said "verdicts are complete". A stream from a lost cursor
repeated its note on every status.

**Cause.** Only a plain read of verdicts compared the list's end with the one that group 0 had noted.

**Fix.** A stream's confirmed polls and every read of incidents compare them too. Each takes the noted end from before its read, so a chain that retires meanwhile raises no false alarm.
A stream tells of each such chain once. The list of flows still does not say `lost`.

**Test.** `tests/bugs/operator/stream_hides_loss_of_removed_chain.py`, which now also counts the notes.

**Cost.** A ledger's answer about incidents has one more number for each chain. Every later list of incidents that covers such a chain says `lost`, whatever its period. That includes
its tenant's whole list.
