# N3200: If one tap is cut off or paused for over 36 s after a new key, tampering between healthy taps gets no finding until it is back.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 73ce32a2, first in a recorded run under faults.

**How it showed.** chains.md gives a new key "No gap", and promise 4 lets a tap's trouble excuse only what it can explain. The last witness was cut off from 1 to 47 s, and the key came at 2 s. No tap restarted or lost a log.
None of 20 drops on `tagger>fw` from 41 to 45 s got a finding (2 runs of 2). They read `settings_changed` at `fw`. With no new key all were told (1 run). 518afbab has it too (1 run).
With a cut of 50 s, 135 to 173 deeds of each kind and place were untold, from about 37 s until the tap was back (1 run). A paused exit did the same (1 run).
A cut-off tagger hid all on its own link from 36 s on, but only about 0.5 s on the other hops (1 run).

**Cause.** Only read. The healthy taps' runs end the overlap 36 s after the key. `Recovery::rename` then makes every point blind until `unnamed_until`, the last packet that the core has had under the old key.
It seems that the late tap's whole backlog has been given by then. N2807's fix meant that such a tap loses only its own runs.

**Test.** `tests/finds/history/long_cut_across_key_blinds_all_hops.py`, which is expected to fail.
