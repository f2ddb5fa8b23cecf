# N8024: An export whose end is a duration lacks blocks of the period that it signs.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** It lacked four blocks of a tagger that had been paused, and was called complete.

**Cause.** Those blocks arrive after the chain was complete past them, so only their dates find them. The export signed a date, and searched by the duration.

**Fix.** On a chain of several taggers it ends where the later of both searches does. `observe --until` with a duration signs nothing, and still goes by arrival.

**Test.** `tests/bugs/core/export_lacks_returned_taggers_blocks.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
