# H306: Findings on packets harmed just before a new key name no connection.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** verdicts.md, Findings: "A finding names its connection as the tagger saw it, and an injected packet as it appeared."
- **What happens:** about 30 of 179 findings name no connection. The script's chain has a standby, so that is 3 s of them. On a chain without one, a new key or new `flows` cost the names of the last 0.4 s, for drops and reroutes too.
- **Likely cause:** `Given::name` (given.cc) asks the tap for the run only when the finding is told. By then a release in the new log has freed the old one (`forget_before` in src/tap/pull_service.cc). Names across two keys' tags may play a part too.
- **Fix:** release nothing of a new log until the core is `kNamesReach` past the old one's end.

**Test.** `tests/finds/history/new_key_unnames_injections.py`, which is expected to fail.
