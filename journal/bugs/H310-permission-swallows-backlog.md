# H310: A new permission while a witness is cut off throws away all the tampering since the cut began, though every tap still has its log.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** as H308. failures.md says that a cut-off tap's chains "are behind until it is back". It advises changing chains while their taps are healthy, but names no such cost.
- **What happens:** a witness is cut off for 13 s, and at 10 s another function gets a permission. 0 of 49 alterations, made 4 to 9 s before the change between two healthy taps, get a finding. Without the change all 49 do.

**Cause.** The old logs of a silent tap were waited for 1 s, and never read again.

**Fix.** Most permissions end no core now. Where one ends, a tap that stays is waited for, by any owner. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H310_*`, `CutOff.H310_*`. The tester's script, which failed before, passed on the real programs with the fix.

**Left.** A new `trailer` still hides the drops that come after it while the witness is cut off: [N2402](N2402-permission-blinds-cut-off-witness.md).
