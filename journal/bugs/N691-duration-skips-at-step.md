# N691: `--since 1m` skips verdicts when the tagger's clock steps forward

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A slow clock was put right while `observe --follow --since 1m` ran. At about every other step it skipped verdicts, tampered ones too, and said "current".
A plain read had the same fault: it left out all that was dated before the step.

**Cause.** A duration was moved by the clock's present skew, but blocks are dated by the skew of their own time.

**Fix.** The head keeps the clock's last 16 steps, with older ones joined, and a duration begins at the least that the clock has shown since. A stream reads for itself until it has been
at the end of the list. From then on a duration in `since` no longer applies, because a verdict may be saved before the step that dated it is reported.

**Test.** `Claims.AStreamWithADurationSkipsNothingAtAStep`, `Claims.ADurationReachesBackAcrossAStep` and `ClockSteps.APastMomentIsPlacedAcrossMoreStepsThanAreKept`.

**Cost.** Up to 16 steps in a head. If the clock was set back within a duration, older verdicts with those dates are shown too. A stream shows a backlog that is saved late,
however old. While a group is silent, a new stream of incidents with a duration reads for itself and does not share its tenant's poll.
