# H101: A new key during a verifier's failover throws away the logs that were not yet read, so the tampering in them is never told.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** operations.md: "what came before the change is judged first", and a new key costs "No gap".
- **Seen.** The verifier hangs, a link alters five packets, and the key is rotated before the spare has taken over. No finding, only a `settings_changed` record. In the sweep, with
  both verifiers down, a new `max_delay` swallowed 9 s of deeds on every hop, and what a firewall forged had no finding for the 12 s that the run went on.
- **Runs.** 4 of 4. 207f277 has it too.

**Cause.** A new owner had only the latest settings, and threw away a checkpoint of another version.

**Fix.** It gets the earlier settings from group 0, and replays from its checkpoint's. [settings-as-a-history.md](../settings-as-a-history.md) has the design, its cost and its limits.

**Test.** `AChange.H101_*`, `LostLogs.H101_*`. The tester's script, which failed before, passed on the real programs with the fix.
