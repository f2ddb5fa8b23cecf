# N2610: After a new key that the exit heard of late, a function that may drop can forge with no finding for 33 s.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e, first in a recorded run under faults.

**How it showed.** chains.md gives a new key "No gap", and promise 4 lets a tap's trouble excuse only its own time. The exit is cut off for 12 s, and the chain gets a new key after 1 s of that. No log is lost.
From 27 to 31 s after the cut has ended, `fw` forges 20 packets. It may drop, and has blocked nothing. None gets a finding, and they read `late_or_injected` (5 runs of 5). Without the cut all 20 are told (1 run).
In a longer run the excuse lasted from 36 to 69 s after the key. A paused inline exit did the same (1 run). It is a regression: 27175e74 told all 20 (1 run).

**Cause.** `Renamer::way_of` ends the overlap 36 s after the first tap got the key. `unnamed_until` is the last packet that any tap logged under the old key, here the exit.
If that is over 6 s later, `Recovery::rename` makes every function that may drop forget, though its own witness gave both names from the start.

**Fix.** A function forgets only if its own witness, or a tap just above it, got the key late.

**Test.** `AChange.N2610_*`. We did not run it without the fix. The tester's script passed on the real programs with the fix.

**Later.** The same after a failover was [N2744](N2744-late-key-and-failover-excuse-forgeries.md).
