# H207: A witness that goes from one function's list to another's leaves the chain unverifiable for good and hides drops, while status says healthy.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** networks.md, "These changes leave no gap ... as long as each list keeps one node".
- **Seen:** one apply takes a witness off the firewall's list and puts it on the IPS's. 40 s later every block is still `tap_blind`, 10 drops are untold, and `status` says `healthy`.

**Cause.** A tap began new logs only with a new version.

**Fix.** It also does when its place in the chain differs. To the verifier it leaves and joins. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AWitness.H207_*`. The tester's script, which failed before, passed on the real programs with the fix.
