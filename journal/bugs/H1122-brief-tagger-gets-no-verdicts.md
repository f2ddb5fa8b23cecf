# H1122: The blocks of a tagger that joins and leaves while its chain is behind get no verdicts, and its packets read as strays.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** Promise 2. networks.md, "Instances": these changes "leave no gap", and the last tagger "leaves a `settings_changed` record."
- **What happens.** A tagger joins and leaves while a witness is paused. Its 350 packets are in no block, and there is no open-ended record. They are counted as unverifiable strays.
- **Runs.** 3 of 3.

**Cause.** Only the taps of the latest list were read.

**Fix.** A tagger that has left keeps its entry until its blocks have their verdicts. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H1122_*`. The tester's script, which failed before, passed on the real programs with the fix.
That was before `chain apply` came to wait for a paused tap, which the script does not allow for.
