# N1890: a lapse of one packet excuses 2 ms of a stream of copies

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), who traced why `Streams.ALapseOfOnePacketExcusesNoMoreThanOne` told 298 of 300 drops once holds were 0.4 ms.

**Cause.** It is the exception in the deciding's fourth rule: a gap excuses no more than its count, *copies apart*. `Counter::leave` lets every copy that may have been inside
the hop at the gap leave unlogged. Logs date packets only to a millisecond or so, so that is all the copies of about 2 ms. A trace showed one step of three entries, at the gap, and no other miscount.
The holds only moved a second copy into that window. With the usual holds, that test sees one by its phase.

| One copy every | Drops told of 2; 5; 300, with no lapse | After a lapse of one other packet |
|---|---|---|
| 5 ms | 2; 5; 300 | 2; 5; 300 |
| 1 ms | 2; 5; 300 | 0; 3; 298 |
| 0.2 ms | 2; 5; 300 | 0; 0; 289 |

**Why it is cautious.** In the two dense rows every block of the stream is `unverifiable` with unknown contents, so no dropped copy is vouched for, and no finding is false.
The manual states the exception. But the counts prove all the drops but one, so this is no limit.

**Fix.** The packets that a hop's gaps have counted are numbered. A class takes one number for each entry that it lets leave unlogged, in `Counter::pay` and `Counter::expire` alike, and gives it back when an exit then finds no entry.
A running total for each class would have needed a hook at its birth, which single packets do not have. Each class may still use the whole count, as promise 4 allows for copies.

**Cost.** Up to eight saved counts for a hop.

**Test.** `Streams.N1890_*`, which failed before. In 72,000 fresh `Histories` none had a false finding.
