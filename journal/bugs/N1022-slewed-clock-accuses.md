# N1022: a slewed clock and a tap's outage made untouched traffic `tampered`

Status: fixed

**Found by.** A tester (a model), on the real programs, with a preloaded library that slews one node's clocks.

**How it showed.** A witness's clock was slewed by 1.5%, as chrony may do, while the exit was away for 30 s. All 1,700 packets were delivered, and about 1,000 were told as `drop` and again as `inject`.

**Cause.** The verifier took each poll's few milliseconds for a small jump, moved its offset, and forgot the jump. When it read the logs again, it placed old runs by the present offset and allowed only 0.1% for drift.
So packets seemed to arrive before they were sent.

**Fix.** A developer (a model) made the small jumps add up (`ClockSlips`). An old time's error now includes every jump found since.
Treating a large sum as a standstill was considered and not built: a slewed tap would then have left its chains `tap_blind` for as long as the slew lasts.

**Test.** `tests/bugs/verdicts/slewed_clock_accuses.py`, also with `--cut-off`; `Sleeps.TheSmallJumpsOfASlewedClockAddUp`; and `Sleeps.ASlewedClockInABacklogNeitherAccusesNorHidesADrop`.

**Cost.** In a backlog from a slewed tap, the limits on a held packet grow by about as much as the clock has slipped since. A verifier keeps up to 4,096 sums for each slewed tap.
