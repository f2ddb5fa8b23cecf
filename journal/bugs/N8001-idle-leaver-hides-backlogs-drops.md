# N8001: A new path that leaves out an idle tap hides all the drops of a verifier's outage

Status: fixed
Class: CLEAN

**Found by.** An outside tester (a model), on 144d76e4. A dead function was taken out of a chain while its verifier was away, and 99 of 99 drops on the link to it got no finding (the tester's runs).

**Cause.** An ended log was complete only as far as it had last been pulled, and an idle one has no run to move that on. Its reader was not even told that time, but led straight on to the next log. So the tap was blind from the outage's start.

**Fix.** The tap settles its logs before a change, exactly as for a pull. A reader is told how far an ended log is complete, unless the next goes on from it without a gap. [The decision](../dating-changes.md) says why its end will not do.

**Test.** `*AStandbyInAnOutage.N8001_*`, and `tests/bugs/history/idle_leaver_hides_backlogs_drops.py`.
