# N521: a cursor of flows misses the flows of a restarted tagger

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A reader polled `/flows` with its last cursor across 6 restarts of the tagger, and never got 4 or 5 of the 7 flows. Each answer had `more: false` and was current.

**Cause.** The cursor was a flow's name, and a new flow's may sort before it: log ids are random, and within a log a flow's first verdict may come after a later flow's.

**Fix.** A listing gives, by name, the flows that began before the chain's list ended at its start. It then follows the verdicts from there, and gives
each flow that they begin. The cursor holds that place and the chain's id, so it also stays with its chain when the name is used again, and
the answer then has `replaced_by`. An index by sequence would have been simpler, but stored chains have none.

**Test.** `tests/bugs/clients/flows_cursor_skips_new_log.py`, `Api.AFlowsCursorGivesEachNewFlowOnceWhereverItsNameSorts` and `Read.OfNewFlowsGoesOnPastItsShareOfWork`.

**Cost.** A poll reads through the verdicts since its cursor, up to 10,000 a request. The cursor has a new form; one of an earlier release begins the listing again.
