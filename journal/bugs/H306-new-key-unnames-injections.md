# H306: Findings on packets harmed just before a new key name no connection.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** verdicts.md, Findings: "A finding names its connection as the tagger saw it, and an injected packet as it appeared."
- **What happens:** about 30 of 179 findings name no connection. The script's chain has a standby, so that is 3 s of them. On a chain without one, a new key or new `flows` cost the names of the last 0.4 s, for drops and reroutes too.

**Cause.** A checkpoint's cursor moved into the new log at once, which released the old one.

**Fix.** The cursor stays in the old log while a finding may need a name from it. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H306_*`. The tester's script, which failed before, passed on the real programs with the fix.
