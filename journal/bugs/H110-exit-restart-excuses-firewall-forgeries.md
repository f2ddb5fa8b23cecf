# H110: If the exit restarts soon after one new key, what a firewall alters or forges gets no finding for the next 33 s.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** Promise 4: "A tap's own trouble excuses only what it can explain". verdicts.md's table of excuses gives a function's 30 s only for lost state, or if "both taps before" it
  were blind. (Its table of reasons says more loosely "or a tap has trouble".)
- **Seen.** One new key, and 4 s later the exit restarts. Ten packets that the firewall alters, 6 to 24 s later, get no finding. Their blocks are unknown, not clean.
- **Runs.** 3 of 3. 207f277 tells all ten.

**Cause.** A restarted tap had no former key, which ended the overlap early.

**Fix.** The settings name the former key. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H110_*`. The tester's script, which failed before, passed on the real programs with the fix.
