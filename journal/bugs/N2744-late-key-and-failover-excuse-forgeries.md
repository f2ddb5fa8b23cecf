# N2744: If the exit hears late of a new key and the chain then moves, a firewall's forgeries get no finding after the renaming.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** By promise 4 a tap's trouble excuses only what it can explain. The exit heard of a new key 11 s late, and the verifier was killed 12 s after that.
None of 20 packets that the firewall forged 15 to 19 s after the kill got a finding. They read `late_or_injected`, though its own witness never failed.
It showed in 5 runs of 5. With no kill all were told (2 runs), and so they were if the exit had restarted or the witness reloaded instead (1 run each). It is what is left of N2610.

**Cause.** Only read. `Recovery::rename` narrows the doubt to the function's own taps only if `has_all_names`. That is false for an heir whose checkpoint was saved in the overlap after the last unnamed packet, so it goes by the latest tap of all.

**Test.** `tests/finds/history/late_key_and_failover_excuse_forgeries.py`, which is expected to fail.
