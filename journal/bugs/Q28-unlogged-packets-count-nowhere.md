# Q28: Packets that every tap passed unlogged count nowhere.

Status: fixed
Class: WRONG

**Found by** a model that listed what the project admitted, by reading. It was not run then.

**How it showed.** A signed report said 76% covered and 100% watched, where 24% was covered. V701 and Q28 are the same bug.

**Cause.** A tagger's `tap_overflow` strays had no packets, and their time counted as idle.

**Fix.** They count the packets that the tagger reports, and their time is an outage. What a later tap sees or sheds of those is not counted again. [The design](../coverage-by-outages.md) has the options.

**Cost.** A new owner may repeat such a record, and its packets then count twice, as unverifiable.

**Test.** `ShedPackets.V701_*`, `Coverage.V701_*` and `DrawnCoverage.*`. `tests/bugs/reports/unlogged_time_reads_as_watched.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
