# N184: If a tagger's clock stepped during an export's period, the export lacked blocks and was still called whole

Status: fixed

**Found by.** A developer (a model), by reading. I showed it in the simulated cluster, and not on the real programs.

**How it showed.** A tagger's clock was a day ahead for 40 s. An export of a period that began or ended in that time had no note, though the blocks of that time are dated a day later.

**Cause.** An export runs from the period's first verdict to its last. That holds all that lies between, however it is dated, but nothing beyond either end.

**Fix.** A group's leader already hears each tagger's clock. Its ticks now save the skew in the chain's head, and for a change of 5 s or more the times that the clock
skipped or showed twice. If an end of the period lies in those, the header says `clock_stepped`, and `check-export` says `INCOMPLETE`. A wider period gives the blocks.
[the-taggers-clock.md](../the-taggers-clock.md#steps) has the options and the limits.

**Test.** `Claims.AnExportTellsOfAStepOfTheClockOverItsEnd` and `ClockSteps.OnlyTimesAtWhichTheClockWasWrongAreInDoubt`.

**Cost.** One more write of each chain's head, and one for each change of a second in its skew. A new leader whose own clock is wrong looked like a step of every tagger's ([N390](N390-skewed-ledgers-fake-a-step.md)).
