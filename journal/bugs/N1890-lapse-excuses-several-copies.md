# N1890: a lapse of one packet excuses 2 ms of a stream of copies

Status: open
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

**A way to mend it.** Let a class skip only as many entries as the gaps that it has met have counted. A skip must be given back when an exit within the gap then finds no entry, or an honest hop is accused.
The count must be saved with the class, and `Counter::expire` must draw on it too.

**Test.** `Streams.Open_N1890_ALapseOfOnePacketExcusesNoMoreThanOneOfADenseStream`.
