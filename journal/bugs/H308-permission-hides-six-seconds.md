# H308: A new `drop` or `send` selector hides 3 s of earlier drops and of later injections, and a new `nat` or `normalize` does so inside its function.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** operations.md, What a change costs: "what came before the change is judged first"; "up to 3 s of unknown contents". CHANGELOG.md: "No change of settings swallows tampering that came before it."
- **What happens:** with every node healthy, 6.2 s of deeds go untold: 3 s of drops before the change, where the link dropped everything, and 3 s of injections after. `chain remove` in the same place told all 48 drops.

**Cause.** A permission ended one core with a gap, and began another with one.

**Fix.** The running core takes other rules for that hop, now also for `nat`, `normalize`, and selectors on those and on `reject`. So the links have no gap. See [judging-by-time-of-entry.md](../judging-by-time-of-entry.md).

**What is left.** `drop` or `send` for some packets, and `select`, change the legs and so take a new core. A witness still takes new ties for `nat`, `normalize`, `reject` and `flush`, which is a gap inside that function. Keeping the former ties was tried and undone.

**Test.** `AChange.H308_*`; two of them hid 150 and 45 deeds without the fix. `HeldPackets.H308_*` plays an honest NAT through such changes. `AChange.Open_H308_*` shows the selectors.

**Its class,** by a study (a model). All 23 hidden deeds of the test lie in `settings_changed` verdicts, of unknown contents.

**Its class was CAUTIOUS** until a review of 144d76e4 (by a model, from reading). A change of selectors hides 3 s of earlier drops and 3 s of later injections, with no fault. Filed as needless doubt.
Its plan, which is untried: Run the old core to the change and start the new one from its saved state, as a new key does, in place of a gap on each side.
