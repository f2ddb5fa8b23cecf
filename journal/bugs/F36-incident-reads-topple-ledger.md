# F36: one tenant's ordinary reads of incidents made the groups lose their leaders

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** A tenant with 40,000 chains read its first page of incidents in a loop.

**Cause.** Incidents are stored by chain. To find the first, a read sought every chain's next row, in one turn of the ledger's thread.

**Fix.** The seeking goes in steps of 256, between other work, and the shortest search goes first. It keeps only bounds, which stay true
while the state moves on, and the answer is then made at one moment. I considered an index by position: it needs a migration of every stored
incident, and makes a quiet tenant scan past a busy one's rows. Splitting the chains at the gateway would have needed one horizon for all
the parts.

**Test.** `IncidentsOfManyChains.*` count the seeks in each step. In the tester's script no term rose, and all 216 of the other tenant's
reads were current.

**Cost.** Such a read takes as much CPU in all as before. A gateway that has not heard of over 256 chains with new incidents gets nothing
further until it has.
