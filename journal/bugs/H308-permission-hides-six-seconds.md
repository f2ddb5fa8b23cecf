# H308: A new permission on a healthy chain hides 3 s of earlier drops as well as 3 s of later injections, twice the stated cost.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** operations.md, What a change costs: "what came before the change is judged first"; "up to 3 s of unknown contents". CHANGELOG.md: "No change of settings swallows tampering that came before it."
- **What happens:** with every node healthy, 6.2 s of deeds go untold: 3 s of drops before the change, where the link dropped everything, and 3 s of injections after. `chain remove` in the same place told all 48 drops.
- **Cause:** `Recovery::end_logs` makes each point blind from its old log's end, which excuses every packet that is not yet overdue. The new core then begins with its own shadow of 3 s.
- **Fix:** where the taps' logs continue, judge the old packets against the start of the new logs.

**Test.** `tests/finds/history/permission_hides_six_seconds.py`, which is expected to fail.
