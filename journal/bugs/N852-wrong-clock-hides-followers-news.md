# N852: a follower that begins in an outage misses an incident that a slow clock dated

Status: fixed

**Found by.** A developer (a model), looking for [N781](N781-clock-excursion-in-outage-hides-finding.md)'s mistake elsewhere. Shown on the real programs.

**How it showed.** A stream of incidents with `last=0` began while most of the ledger was down. The tagger's clock was an hour slow, a packet was altered, and the clock was put right.
The stream never gave that incident, and said "current".

**Cause.** Such a stream passes over what ended before it began. The gateway decided that by the clock's present skew alone.

**Fix.** The ledger decides it, and places that moment as it does the start of a duration. The gateway's own rule is gone.

**Test.** `tests/bugs/clients/wrong_clock_hides_news.py`, `Claims.ACursorFromAnOutageGivesNewsThatAnUnseenClockDated` and `Claims.AStreamOpenedInAnOutageGivesNewsFromBeforeAStepForward`.

**Cost.** One more field in a query. Such a stream may get older incidents wherever a duration would. It gets all of a group's from a leader of an earlier release.
