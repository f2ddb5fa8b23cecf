# H1115: Two new keys in a row leave 3 s of a link's injections and some drops without a finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** operations.md, "What a change costs", of a new key: "No gap." tap-protocol.md admits a gap in renaming, so the pages disagree.
- **What happens.** With two keys 0.3 s apart, 30 of 139 injections and 4 or 5 of 140 drops get no finding. Their blocks read `settings_changed`. It showed at 0.05 s too, and not at 1, 2.5 or 6 s.
- **Runs.** 3 of 3.

**Cause.** A second key replaced the former one while packets still had only that name.

**Fix.** Within 33 s it keeps the former key, and lengthens the overlap. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H1115_*`, `NewKeys.H1115_*`. The tester's script, which failed before, passed on the real programs with the fix.
