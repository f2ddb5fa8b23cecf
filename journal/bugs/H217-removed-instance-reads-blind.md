# H217: Taking a healthy standby off a quiet chain tells the tenant, with a warning, that the function was unwatched for 13 s.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** "These changes leave no gap".
- **Seen:** unlisting a healthy standby of a quiet chain leaves a `tap_blind` record of 13 s at `fw`, and a `warning`. Moving an exit on a busy chain left one of 5.5 s.

**Cause.** That of H202.

**Fix.** That of H202. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H202_H217_*`. The tester's script, which failed before, passed on the real programs with the fix.
