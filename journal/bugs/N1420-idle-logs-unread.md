# N1420: an injection on an idle chain was lost, with no record for its time, across new keys, new settings and moves

Status: fixed
Class: LOSS

**Found by.** A developer (a model), in the simulator: seed 165340935000003, and 2 of 11,000 others.

**Cause.** With no block open, the judge moved the mark to the tagger's next log as soon as that began, although the core still waited for another tap. The next owner had later settings and could not read the old logs.
Its record reached back to the mark, which was past the injection, or it gave none, since the mark already named the new log. Our first guess was that the next owner gave too short a record by itself.

**Fix.** A change of log waits for the core, as a round does. The time then has an open-ended record.

**Test.** `Simulations.N1420_RecordTheUnreadLogsOfAnIdleChain`, and `Judging.N1420_TheMarkWaitsForTheCoreAtANewLog`.
