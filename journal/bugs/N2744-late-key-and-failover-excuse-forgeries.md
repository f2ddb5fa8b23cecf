# N2744: If the exit hears late of a new key and the chain then moves, a firewall's forgeries get no finding after the renaming.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** By promise 4 a tap's trouble excuses only what it can explain. The exit heard of a new key 11 s late, and the verifier was killed 12 s after that.
None of 20 packets that the firewall forged 15 to 19 s after the kill got a finding. They read `late_or_injected`, though its own witness never failed.
It showed in 5 runs of 5. With no kill all were told (2 runs), and so they were if the exit had restarted or the witness reloaded instead (1 run each). It is what is left of N2610.

**Cause.** `Recovery::rename` took the start of a tap's log for the time at which it got the key. A new owner reads each log from its middle, so every tap seemed late. The tester's guess, `has_all_names`, was a second way, for a move while the tap had yet to hear.

**Fix.** Each source notes when the core last had one of its packets under an earlier key, and the checkpoint keeps that.

**Cost.** Up to 3 bytes a point in a checkpoint, during an overlap.

**Test.** `AChange.N2744_*` hid 52 of 110 forgeries without the fix. The tester's script passed on the real programs (1 run).
