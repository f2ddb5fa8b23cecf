# N3201: If a tap's machine reboots while a chain's new verifier waits for another tap, the whole backlog is excused at every hop.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 73ce32a2, first in a recorded run under faults with inline taps.

**How it showed.** Promise 4 lets a tap's trouble excuse only its own time, and what it can explain. The edge server was cut off from 2 to 11 s. At 6 s the last witness came back with a boot clock that had begun again, in a time namespace.
None of 20 drops on `tagger>fw` from 3 to 11 s got a finding (2 runs of 2), though both of its taps kept their logs. They read `tap_blind`. In the recorded run the spare logged that a clock "has stood still", and none had.
If only the process restarted, all were told (1 run). So they were with a cut of 20 s (2 runs), where the verifier subscribes again after 10 s. 518afbab has it too (1 run).

**Cause.** `Feed::placing` is the last owner's reading of the tap's clock, from the feed's first start. It was compared with the link's present clock, and after a reboot the difference passed for a standstill.

**Fix.** When a tap restarts, each feed keeps the clock that its reading is about. To drop the reading would have been shorter, but the runs that were read before the restart are still dated by that clock.

**Cost.** None.

**Test.** `Sleeps.N3201_*`, which also has a true standstill before the reboot. The tester's script passed on the real programs (1 run). We saw the test fail without the fix.

**Review of the tests,** by a second model. The new tests play the deleted script's case, and demand the same findings or more exact ones.
