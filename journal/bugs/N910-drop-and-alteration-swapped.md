# N910: a drop and a later alteration are swapped, with no `or`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** On a quiet chain a link dropped a packet and 1.6 s later altered the next. The first block read `modify`, and the second a sure `drop`.

**Cause.** The altered form goes to the oldest missing packet that it fits. A later one was given `modify` as another reading only if some extra packet was still unpaired.

**Fix.** As the pair is made, the connection's other missing packets that had been sent by then, and stand as near, get that reading too (`Pairing::loosen_later_ones`). It looks at the last 64, so that a stream of altered packets stays cheap. The pairing itself is unchanged: a link may have held the first packet and dropped the second, so the evidence cannot choose.

**Test.** `tests/bugs/verdicts/altered_after_drop_reads_drop.py`.

**Cost.** A drop just after an alteration in the same connection may have `modify` in its `or` list.
