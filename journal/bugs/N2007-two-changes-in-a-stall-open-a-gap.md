# N2007: Two changes of max_delay while the verifier stalls for a second make healthy taps read blind, and nearly 4 s of injections go untold.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** chains.md gives a new `max_delay` "No gap". The verifier is paused for 1 s, and keeps the chain. Two changes are made meanwhile, 0.3 s apart. About 78 of 200 injections get no finding, and read `tap_blind` at both witnesses.
It showed in 3 runs of 3. With one change all are told (1 run).

**Cause.** Only read. The verifier hears only the last settings. `ChainFeeds::go_on` then passes over the taps' logs of the version between, which becomes a gap at every point.
No key changes, as in H1115, and there is no new owner, as in H101. Giving a verifier every version would mend this with H101.

**Test.** `tests/finds/history/two_changes_in_a_stall_open_a_gap.py`, which is expected to fail.
