# N378: after the tagger's clock goes back, the record of a lost log covers none of its blocks

Status: fixed

**Found by.** A tester (a model). Release 9bb1a7a has it too.

**How it showed.** The verifiers were paused for 8 s, in which the tagger's clock was set back 30 s and the chain got a new key. The record of the lost log was 0.05 s long,
so a read of that period gave nothing. No block read clean, and the record is in the list.

**Cause.** `Judge::tell_lost_blocks` lets the record run from the mark's time, on the old clock, to the new log's start, on the new one.

**Fix.** The judge keeps the offset of the wall clock that dated its mark. If today's is behind that, the record is longer by the step at both ends, so that it covers
the lost time by either clock. A new owner gets the offset from the checkpoint's note of the clocks ([N379](N379-unaware-suspend-accuses.md)), by way of any tap that has not restarted.
If all have, it goes by the verifiers' wall clocks ([N594](N594-reboot-with-step-back-shrinks-record.md)).

**Test.** `tests/bugs/verdicts/step_back_shrinks_lost_record.py` and `ClockNote.GivesTheOldWallClockByAnyTapThatHasNotRestarted`.

**Cost.** Such a record ends in the future of the new clock, as the verdicts from before the step do.
