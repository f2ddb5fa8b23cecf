# N3200: If one tap is cut off or paused for over 36 s after a new key, tampering between healthy taps gets no finding until it is back.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 73ce32a2, first in a recorded run under faults.

**How it showed.** chains.md gives a new key "No gap", and promise 4 lets a tap's trouble excuse only what it can explain. The last witness was cut off from 1 to 47 s, and the key came at 2 s. No tap restarted or lost a log.
None of 20 drops on `tagger>fw` from 41 to 45 s got a finding (2 runs of 2). They read `settings_changed` at `fw`. With no new key all were told (1 run). 518afbab has it too (1 run).
With a cut of 50 s, 135 to 173 deeds of each kind and place were untold, from about 37 s until the tap was back (1 run). A paused exit did the same (1 run).
A cut-off tagger hid all on its own link from 36 s on, but only about 0.5 s on the other hops (1 run).

**Cause.** A run under the old key never fits those below it, so the late tap waited for each. That let it, and the tap below, be given their whole backlog at once.
The first run past the overlap then renamed the core too soon, and every point was blind up to the last packet that had only its old name.

**Fix.** During an overlap no log is given further ahead than another waits for. A tap that still lacks the key is blind from 4.5 s before the overlap ends, so none of its packets is inside a hop at the renaming.
We first gave the renaming's gap only to the late tap. A late exit's last packets then read `inject`, since it had been given them before the tap above.

**Cost.** The late tap's own hops are blind from 31.5 s after the key, where it was 36 s.

**Test.** `AChangeOfKey.N3200_*` hid 5, 99 and 70 of 100 deeds without the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test is stricter than the deleted script: a longer cut, at three taps, with three kinds of deed and none hidden.
