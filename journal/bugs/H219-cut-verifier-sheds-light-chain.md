# H219: Scaling out while the verifier is cut off from the ledger makes a light chain's taps stop logging, and drops go untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** promise 4; failures.md, a verifier that is cut off costs a replay.
- **Seen:** the verifier is cut off from the ledger for 8 s, and an instance is listed and used meanwhile. About 4 s in, all the taps of a chain of 2,000 packets a second read `tap_overflow`. Drops of that time on the last link are untold.

**Cause.** The feeds waited for settings that the taps had and the verifier lacked, and that wait counted as lag. The report's guess, that replays were counted twice, was not it.

**Fix.** A log that waits for other settings offers no work. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChangeThatIsUnheardOf.H219_*`. The tester's script, which failed before, passed on the real programs with the fix.
