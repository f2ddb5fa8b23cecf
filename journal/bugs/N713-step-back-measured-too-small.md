# N713: a new owner measured a step back of the tagger's clock too small

Status: fixed

**Found by.** A developer (a model), in 42,000 simulated seeds from 10,000,001 at `506842e`. It was not shown on the real programs.

**How it showed.** In seed 10034678 the record of a lost log ended 0.7 s too soon by the clock of the last mark, and the audit found 37 packets in no verdict. By the clock of the record's own day it covered them.

**Cause.** The step is measured by the checkpoint's note of the clocks ([N378](N378-step-back-shrinks-lost-record.md)), and of the values that the note allows, the smallest was taken. This note had an error of 710 ms,
from one slow tap. A step below the error would have been missed altogether.

**Fix.** The largest is taken, so an error can only lengthen the record.

**Test.** `ClockNote.NeverPutsTheOldWallClockTooEarly`. `GivesTheOldWallClockByAnyTapThatHasNotRestarted` demanded the wrong side, and now demands the other, as narrowly. The seed passes.

**Cost.** If the clock has not stepped, a new owner's record of a lost log is longer at each end by the note's error, where that is over 100 ms. The error grows by a thousandth of the note's age.
