# H308: A new `nat`, `normalize` or selector hides 3 s of earlier drops as well as 3 s of later injections.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** operations.md, What a change costs: "what came before the change is judged first"; "up to 3 s of unknown contents". CHANGELOG.md: "No change of settings swallows tampering that came before it."
- **What happens:** with every node healthy, 6.2 s of deeds go untold: 3 s of drops before the change, where the link dropped everything, and 3 s of injections after. `chain remove` in the same place told all 48 drops.

**Cause.** A permission ended one core with a gap, and began another with one.

**Fix.** The running core takes other rules for that hop. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**What is left.** `nat`, `normalize` and a permission with a selector still take a new core, and so cost 3 s on either side. The manual now says so. `AChange.Open_H308_*` shows it.

**Test.** `AChange.H308_*`, `AChange.OfPermissionsHoldsInItsOwnTime`. The tester's script, which failed before, passed on the real programs with the fix.
