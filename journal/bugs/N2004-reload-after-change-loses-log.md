# N2004: A witness that is reloaded before the verifier has read past a change of settings loses its earlier log, and 3 s of injections go untold.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** install.md says that a reloaded witness "misses no packet", and excepts only a new key among changes. chains.md gives a new `max_delay` "No gap".
While the verifier stalls for 1 s, `max_delay` changes and a witness is reloaded. 65 to 67 of 200 injections get no finding, and read `tap_blind` (3 runs of 3). Without the change all are told (1 run).
It also showed with no stall, when the reload followed the command at once (1 run).

**Cause.** Only read. `Tap::save_logs` hands over only the present logs. Retired ones are lost, and so is the knowledge that the present log continues them.

**Test.** `tests/finds/history/reload_after_change_loses_log.py`, which is expected to fail.
