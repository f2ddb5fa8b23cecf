# H110: If the exit restarts soon after one new key, what a firewall alters or forges gets no finding for the next 33 s.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** The brief, promise 4: "A tap's own trouble excuses only what it can explain". verdicts.md's table of excuses gives a function's 30 s only for lost state, or if "both taps before" it
  were blind. (Its table of reasons says more loosely "or a tap has trouble".)
- **Seen.** One new key, and 4 s later the exit restarts. Ten packets that the firewall alters, 6 to 24 s later, get no finding. Their blocks are unknown, not clean.
- **Cause.** The new exit has no former key, so `Recovery::overlap_is_over` renames early, and `Recovery::rename` makes every function with `may_drop` forget, even one that has blocked nothing.
- **Runs.** 3 of 3. 207f277 tells all ten.
- **Fix.** Forget only at a function that really holds a blocked name which cannot be renamed, and excuse no more packets than it holds.

**Test.** `tests/finds/core/exit_restart_excuses_firewall_forgeries.py`, which is expected to fail.
