# G14: in capture files, a function with `normalize` alters every segment of a connection, and there is no finding

Status: fixed

**Found by.** A tester (a model), on the real program.

**Cause.** Two. Until some packet matched, the stand-in for the witness was at the beginning of time, so it excused each segment as one from before it began to watch. And altered
segments never leave its list of those inside, so a search through their connection spent the whole budget, and the rest were excused as unchecked.

**Fix.** TCP is tied at a real time, and a packet whose contents nothing inside has skips that search. A larger budget was tried first: it told 109 of 200 as `modify`, and none of 5,000.

**Test.** `tests/bugs/captures/altered_stream_untold.py`, plain and with `--long`: 200 of 200 and 5,000 of 5,000 are `modify`.
